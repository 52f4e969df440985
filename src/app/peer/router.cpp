#include "app/peer/router.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <system_error>

#include "app/peer/addresses.h"
#include "app/peer/commands.h"

namespace mosaic::app {

Router::~Router() {
  // Or the port that the next start asks for might be the one that is given back.
  constexpr int kPatienceMs = 250;
  if (socket_) {
    give_back();
    pollfd end{.fd = socket_->number()};
    poll(&end, 1, kPatienceMs);
  }
}

void Router::note_path(uint32_t own, uint32_t seen) {
  if (hosts_ && !is_this_machine({hosts_->inside})) {
    give_back();
    hosts_.reset();
  }
  if (own != seen && is_local({own}) && !is_loopback({own}) && !is_this_machine({seen})) {
    if (hosts_ && hosts_->inside != own) {
      give_back();
    }
    hosts_ = {own, seen};
  }
}

void Router::ask_to_forward(uint16_t port, uint16_t public_port) {
  hear_child();
  if (socket_) {
    send(socket_->number(), "?", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  } else if (hosts_ && may_be_asked_) {
    try {
      child_ = start_child(
          {"/proc/self/exe", kMapPortCommand, Address{hosts_->inside, port}.text(), std::to_string(public_port)}, {},
          socket_);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): as a refusal, after which the peer asks again
    }
  }
}

std::optional<uint16_t> Router::forwarded_port() {
  hear_child();
  return forwarded_port_;
}

void Router::give_back() {
  if (socket_) {
    shutdown(socket_->number(), SHUT_WR);
  }
}

void Router::hear_child() {
  for (uint16_t port = 0; socket_;) {
    const ssize_t size = recv(socket_->number(), &port, sizeof port, MSG_DONTWAIT);
    if (size > 0) {
      forwarded_port_ = port;
    } else if (size == 0 || errno == ECONNRESET) {
      TEMP_FAILURE_RETRY(waitpid(child_, nullptr, 0));
      socket_.reset();
      forwarded_port_.reset();
    } else {
      return;
    }
  }
}

}  // namespace mosaic::app
