#include "members/traffic_keys.h"

#include <sodium.h>

#include "members/boxes.h"

namespace mosaic::members {
namespace {

// Each costs a forged datagram one more try.
constexpr size_t kMostKeys = 8;

}  // namespace

Secret guest_secret(const Secret& of_holders, transport::Incarnation guest) {
  Secret secret{};
  crypto_kdf_derive_from_key(secret.data(), secret.size(), static_cast<uint64_t>(guest), "a guest ", of_holders.data());
  return secret;
}

TrafficKeys::TrafficKeys(Runtime& runtime, Role role)
    : clock_(runtime.clock),
      is_guest_(role != Role::hold),
      sealing_(&keys_.emplace_back(draw<Secret>(runtime.random), runtime.clock.now())),
      timer_(runtime.clock) {}

void TrafficKeys::add(const Secret& secret, Time made) {
  if (!std::exchange(has_key_, true)) {
    keys_.clear();
  } else if (keys_.size() == kMostKeys) {
    keys_.erase(std::next(keys_.begin()));
  }
  keys_.emplace_back(secret, made);
  advance();
}

void TrafficKeys::advance() {
  const Time now = clock_.now();
  Time next = Time::max();
  sealing_ = &keys_.front();
  for (auto key = std::next(keys_.begin()); key != keys_.end(); ++key) {
    if (now < key->made + kSealsAfter) {
      next = std::min(next, key->made + kSealsAfter);
      continue;
    }
    sealing_ = &*key;
    if (now < key->made + kStandsAloneAfter) {
      next = std::min(next, key->made + kStandsAloneAfter);
    } else {
      keys_.erase(keys_.begin(), key);
    }
  }
  if (next != Time::max()) {
    timer_.set(next, [this] { advance(); });
  }
}

transport::Cipher& TrafficKeys::cipher_for(Key& key, transport::Incarnation other) const {
  if (is_guest_ || role_of(other) == Role::hold) {
    return key.cipher;
  }
  if (!key.guests_cipher) {
    key.guests_cipher.emplace(guest_secret(key.secret, other));
  } else if (key.guest != other) {
    key.guests_cipher->change_secret(guest_secret(key.secret, other));
  }
  key.guest = other;
  return *key.guests_cipher;
}

void TrafficKeys::seal(const transport::Envelope& envelope, std::string_view head, std::string_view tail,
                       std::string& out) {
  cipher_for(*sealing_, envelope.receiver).seal(envelope, head, tail, out);
}

std::optional<transport::Cipher::Opened> TrafficKeys::open(std::string_view datagram) {
  const transport::Incarnation sender = transport::Cipher::claimed_sender(datagram);
  for (Key& key : keys_) {
    if (const auto opened = cipher_for(key, sender).open(datagram)) {
      return opened;
    }
  }
  return std::nullopt;
}

}  // namespace mosaic::members
