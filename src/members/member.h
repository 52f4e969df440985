#pragma once

#include "members/exchange.h"
#include "members/sponsor.h"
#include "transport/keyring.h"

namespace mosaic::members {

// A peer as a member. Build it before the node that uses it as a keyring, on the same network, and its `Duties`
// after that. docs/members.md describes the whole.
class Member final : public transport::Keyring {
 public:
  // Throws UnreadableFile.
  Member(Runtime& runtime, Papers& papers);

  Role role() const { return papers_.card().role; }
  Papers& papers() { return papers_; }
  Lobby& lobby() { return lobby_; }
  Exchange& exchange() { return exchange_; }
  Sponsor& sponsor() { return sponsor_; }
  // False at the start of a run and after a silence, for as long as it is about to hear of orders that it has missed.
  bool is_informed() const;

  transport::Incarnation incarnation() const override;
  bool is_guest(transport::Incarnation run) const override { return role_of(run) != Role::hold; }
  void seal(const transport::Envelope& envelope, std::string_view head, std::string_view tail,
            std::string& out) override;
  std::optional<transport::Cipher::Opened> open(std::string_view datagram) override;
  bool receive(Address source, std::string_view datagram) override { return lobby_.port.take(source, datagram); }
  bool lets_pass(transport::Incarnation guest, uint8_t method, std::string& body) const override;
  uint64_t digest() const override { return papers_.digest(); }
  void note_answer(Address callee, bool has_same_digest) override;
  void note_silence(Address callee) override { exchange_.try_silent(callee); }

 private:
  Papers& papers_;
  Lobby lobby_;
  Exchange exchange_;
  Sponsor sponsor_;
  const Time started_;
  std::optional<Time> last_answer_;
};

}  // namespace mosaic::members
