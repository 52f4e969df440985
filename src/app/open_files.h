#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace mosaic::app {

// Raises this process's limit on open files, usually 1,024, as far as it may, and returns it.
inline size_t allow_many_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace mosaic::app
