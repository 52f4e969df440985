#include "extractor/refused_threads.h"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>

namespace {

std::atomic<size_t>& refusals() {
  static std::atomic<size_t> count = 0;
  return count;
}

}  // namespace

size_t mosaic::extractor::refused_threads() { return refusals(); }

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
extern "C" int pthread_create(pthread_t* newthread, const pthread_attr_t* attr, void* (*start_routine)(void*),
                              void* arg) noexcept {
  static const auto of_libc = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  const int error = of_libc(newthread, attr, start_routine, arg);
  refusals() += error != 0 ? 1 : 0;
  return error;
}
#endif
