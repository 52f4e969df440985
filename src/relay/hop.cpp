#include "relay/hop.h"

#include <sodium.h>

#include "runtime/bytes.h"

namespace mosaic::relay {
namespace {

constexpr size_t kTagBytes = crypto_shorthash_BYTES;
static_assert(sizeof(HopKey) == crypto_shorthash_KEYBYTES);
static_assert(kRelayedExtraBytes == sizeof kRelayedMark + sizeof Hop::seat + sizeof Address::host +
                                        sizeof Address::port + sizeof Hop::number + kTagBytes);

uint64_t tag_of(std::string_view bytes, const HopKey& key) {
  uint64_t tag = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&tag), reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
                   key.data());
  return tag;
}

}  // namespace

uint8_t Hop::claimed_seat(std::string_view bytes) { return bytes.size() > 1 ? bytes[1] : 0; }

std::optional<Hop> Hop::open(std::string_view bytes, const HopKey& key) {
  if (bytes.size() <= kRelayedExtraBytes || bytes.size() > kMaxRelayedBytes) {
    return std::nullopt;
  }
  ByteReader reader(bytes);
  reader.take(sizeof kRelayedMark);
  const Hop hop{.seat = reader.read<uint8_t>(),
                .far_end = {.host = reader.read<uint32_t>(), .port = reader.read<uint16_t>()},
                .number = reader.read<uint32_t>(),
                .datagram = reader.take(bytes.size() - kRelayedExtraBytes)};
  const bool is_genuine = reader.read<uint64_t>() == tag_of(bytes.substr(0, bytes.size() - kTagBytes), key);
  return is_genuine ? std::optional(hop) : std::nullopt;
}

void Hop::append_to(std::string& out, const HopKey& key) const {
  const size_t start = out.size();
  append(out, kRelayedMark);
  append(out, seat);
  append(out, far_end.host);
  append(out, far_end.port);
  append(out, number);
  out += datagram;
  append(out, tag_of(std::string_view(out).substr(start), key));
}

}  // namespace mosaic::relay
