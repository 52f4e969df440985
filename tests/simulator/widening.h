// What a random run does only if it is asked to, so that the other seeds keep their traces.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

namespace mosaic::simulator {

enum class Widening : uint8_t {
  edits,
  abandoning,
  twins,
  leave,
  recover,
  foreign_folder,
  lone_recover,
  fork,
  freeze,
  backup,
  restore,
  texts
};

inline constexpr auto kWidenings = std::to_array<std::pair<const char*, Widening>>({
    {"edits", Widening::edits},
    {"abandoning", Widening::abandoning},
    {"twins", Widening::twins},
    {"leave", Widening::leave},
    {"recover", Widening::recover},
    {"foreign_folder", Widening::foreign_folder},
    {"lone_recover", Widening::lone_recover},
    {"fork", Widening::fork},
    {"freeze", Widening::freeze},
    {"backup", Widening::backup},
    {"restore", Widening::restore},
    {"texts", Widening::texts},
});

}  // namespace mosaic::simulator
