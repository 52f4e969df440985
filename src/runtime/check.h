#pragma once

#include <source_location>
#include <string_view>

namespace mosaic {

[[noreturn]] void fail_check(std::string_view invariant, std::source_location where);

// Stops the program if one of our own invariants is broken, in release builds too. Never use it on input from a user,
// a peer or the disk.
inline void check(bool holds, std::string_view invariant,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    fail_check(invariant, where);
  }
}

}  // namespace mosaic
