// Children that do risky work for the program, and talk to it over a packet socket.
#pragma once

#include <unistd.h>

#include <optional>
#include <string>
#include <vector>

namespace mosaic::app {

class OwnedDescriptor {
 public:
  explicit OwnedDescriptor(int number) : number_(number) {}
  ~OwnedDescriptor() { close(number_); }
  OwnedDescriptor(const OwnedDescriptor&) = delete;
  OwnedDescriptor& operator=(const OwnedDescriptor&) = delete;

  int number() const { return number_; }

 private:
  int number_;
};

// Sets `socket` to the other end of the child's standard input. The child gets neither our environment, which may hold
// the token, nor our files. Throws std::system_error.
pid_t start_child(std::vector<std::string> command, std::vector<std::string> environment,
                  std::optional<OwnedDescriptor>& socket);

}  // namespace mosaic::app
