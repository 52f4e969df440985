#pragma once

#include <dlfcn.h>

#include <memory>
#include <stdexcept>
#include <string>

namespace mosaic::app {

// One that is loaded only when it is needed. Both calls throw std::runtime_error, which begins with `complaint`.
class SharedLibrary {
 public:
  SharedLibrary(const char* file, const char* complaint)
      : complaint_(complaint), handle_(found(dlopen(file, RTLD_NOW)), dlclose) {}

  void* function(const char* name) const { return found(dlsym(handle_.get(), name)); }

 private:
  void* found(void* result) const {
    if (result == nullptr) {
      throw std::runtime_error(std::string(complaint_) + ": " + dlerror());
    }
    return result;
  }

  const char* complaint_;
  std::unique_ptr<void, int (*)(void*)> handle_;
};

}  // namespace mosaic::app
