#pragma once

#include "transport/cipher.h"

namespace mosaic::transport {

// Keys that change, and guests that have only a key of their own. It takes the place of a network's one secret.
class Keyring {
 public:
  virtual ~Keyring() = default;

  // This run's.
  virtual Incarnation incarnation() const = 0;
  // A guest only calls, and nothing that its frames say of itself or of the network is believed.
  virtual bool is_guest(Incarnation run) const = 0;

  // As in Cipher. Until there is a key, `seal` makes datagrams that nobody can open.
  virtual void seal(const Envelope& envelope, std::string_view head, std::string_view tail, std::string& out) = 0;
  virtual std::optional<Cipher::Opened> open(std::string_view datagram) = 0;
  // Takes a datagram that did not open. False if it is no part of an exchange of keys either.
  virtual bool receive(Address source, std::string_view datagram) = 0;

  // Whether a guest's request may reach its handler. It may take parts out of the body.
  virtual bool lets_pass(Incarnation guest, uint8_t method, std::string& body) const = 0;

  // Of all that decides the keys. Each frame tells a few of its bits.
  virtual uint64_t digest() const = 0;
  // A peer that this one called has answered.
  virtual void note_answer(Address callee, bool has_same_digest) = 0;
  // It has not, perhaps for want of the same key.
  virtual void note_silence(Address callee) = 0;
};

}  // namespace mosaic::transport
