#include "members/lobby_port.h"

#include "transport/cipher.h"

namespace mosaic::members {

bool LobbyPort::take(Address from, std::string_view datagram) const {
  if (!datagram.starts_with(kLobbyMark)) {
    return false;
  }
  if (receiver_) {
    receiver_(from, static_cast<char>(transport::kWireVersion) + std::string(datagram.substr(1)));
  }
  return true;
}

void LobbyPort::send(Address to, std::string_view datagrams) {
  std::string marked(datagrams);
  for (size_t start = 0; start < marked.size(); start += kMaxDatagramBytes) {
    marked[start] = kLobbyMark;
  }
  port_.send(to, marked);
}

}  // namespace mosaic::members
