// What a data folder remembers of its network. docs/formats/peer-files.md describes the file.
#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <optional>

#include "app/peer/invite.h"

namespace mosaic::app {

// `mosaic init` grants it. It expires, and the first start uses it up, so that an old copy of the founder's folder
// cannot found a second network that answers "nothing found".
struct RightToFound {
  static constexpr std::chrono::minutes kLifetime{10};

  size_t peers = 0;
  std::chrono::sys_seconds granted;

  bool valid_at(std::chrono::sys_seconds now) const { return now >= granted - 1min && now <= granted + kLifetime; }
};

struct Membership {
  Invite invite;
  // As last given, for a start without them.
  std::optional<Address> listen;
  std::optional<Address> advertise;
  // Whether `mosaic init` made this folder.
  bool founder = false;
  std::optional<RightToFound> right_to_found;
  // Whether this peer has seen the network exist.
  bool joined = false;

  // Nothing if the folder has no such file. Both throw std::runtime_error, and `load` DamagedMembership in particular.
  static std::optional<Membership> load(const std::filesystem::path& data);
  void save(const std::filesystem::path& data) const;
};

class DamagedMembership : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace mosaic::app
