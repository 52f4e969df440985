#include "runtime/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace mosaic {

void fail_check(std::string_view invariant, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), invariant);
  std::abort();
}

}  // namespace mosaic
