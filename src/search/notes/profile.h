// What a publisher says of itself. It is a note that all can read, so it is signed, backed up and merged like any
// other.
#pragma once

#include "search/notes/notes.h"

namespace mosaic::search {

// Nobody checks that it is true. Any part may be empty, and all are if there is none.
struct Profile {
  static constexpr size_t kMaxNameBytes = 200;
  static constexpr size_t kMaxContactBytes = 500;

  std::string name;
  std::string url;
  std::string contact;
};

// Replaces that of this peer's publisher. Nothing once it is saved.
Task<std::optional<Failure>> save_profile(Notes* notes, Profile profile, WriteLimit limit);
Task<Outcome<Profile>> read_profile(Notes* notes, PublisherId publisher, Time deadline);

}  // namespace mosaic::search
