#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace mosaic {

// An expected failure, for the bug of journal/bugs/NAME.md. It excuses only this one promise, and fails once that
// holds.
inline void expect_open_bug(std::string_view name, bool promise_holds) {
  EXPECT_FALSE(promise_holds) << name << " no longer shows. If it is fixed, require the promise here";
}

}  // namespace mosaic
