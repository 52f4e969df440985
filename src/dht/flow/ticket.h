#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string_view>

namespace mosaic::dht {

// The door's answer to one request. An admitted request counts as running for as long as its ticket is held, which
// must end before the door does.
class Ticket {
 public:
  // `on_end` runs while the request is still counted.
  static Ticket counted_in(size_t& running, std::function<void()> on_end = [] {}) {
    Ticket ticket;
    ticket.place_ = std::shared_ptr<size_t>(&++running, [on_end = std::move(on_end)](size_t* count) {
      on_end();
      --*count;
    });
    return ticket;
  }
  // REQUIRES: the reason is a literal.
  static Ticket refused(std::string_view reason) {
    Ticket ticket;
    ticket.reason_ = reason;
    return ticket;
  }

  explicit operator bool() const { return place_ != nullptr; }
  // What to tell the client whose request was refused.
  std::string_view reason() const { return reason_; }

 private:
  std::shared_ptr<size_t> place_;
  std::string_view reason_;
};

}  // namespace mosaic::dht
