#include "app/peer/door.h"

#include <algorithm>

#include "runtime/bytes.h"
#include "transport/frame.h"

namespace mosaic::app {

namespace {

constexpr size_t kMostCallers = 8;

}  // namespace

Door::Door(Network& port, transport::Versions& versions) : port_(port), versions_(versions) {
  port.set_receiver([this](Address from, std::string_view datagram) { receive(from, datagram); });
}

void Door::Side::send(Address to, std::string_view datagrams) {
  if (this == &door.for_knocks_) {
    door.port_.send(to, kKnockMark + std::string(datagrams));
  } else if (door.is_open_) {
    door.port_.send(to, datagrams);
  }
}

void Door::Side::deliver(Address from, std::string_view datagram) const {
  if (receiver) {
    receiver(from, datagram);
  }
}

void Door::receive(Address from, std::string_view datagram) {
  if (datagram.starts_with(kKnockMark)) {
    for_knocks_.deliver(from, datagram.substr(sizeof kKnockMark));
  } else if (is_open_) {
    for_node_.deliver(from, datagram);
  } else if (!versions_.receive(port_, from, datagram) && keyring_ != nullptr) {
    note_caller(datagram);
  }
}

void Door::note_caller(std::string_view datagram) {
  const std::optional<transport::Cipher::Opened> opened = keyring_->open(datagram);
  const Address caller = opened ? ByteReader(opened->text).read<transport::Frame>().sender() : Address();
  if (caller.host != 0 && std::ranges::count(callers_, caller) == 0) {
    callers_.insert(callers_.begin(), caller);
    callers_.resize(std::min(callers_.size(), kMostCallers));
  }
}

}  // namespace mosaic::app
