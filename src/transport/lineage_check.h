#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "runtime/network.h"

namespace mosaic::transport {

// Keeps apart peers that share a secret, but whose data has different pasts. Frames pass only between peers with equal
// digests. Others exchange statements instead, from which one of them may catch up.
class LineageCheck {
 public:
  struct Heard {
    Address from;
    std::string_view statement;
    bool is_confirmed = false;
    // It answers a call of this peer's.
    bool was_asked = false;
  };

  virtual ~LineageCheck() = default;

  virtual uint32_t digest() const = 0;
  // Every frame tells it.
  virtual bool is_confirmed() const = 0;
  // At most kFragmentBytes.
  virtual std::string statement() const = 0;

  // A frame has come from a peer with the same digest.
  virtual void note_kin(bool is_confirmed) = 0;
  // From a peer with another digest. It may change this one's.
  virtual void hear(const Heard& heard) = 0;
};

}  // namespace mosaic::transport
