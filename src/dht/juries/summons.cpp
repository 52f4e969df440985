#include "dht/juries/summons.h"

#include "runtime/bytes.h"

namespace mosaic::dht {

uint32_t digest_of(std::span<const JuryVoter> voters) {
  uint32_t digest = 0;
  for (const JuryVoter& voter : voters) {
    digest += static_cast<uint32_t>(voter.contact.incarnation);
  }
  return digest;
}

std::optional<Summons> Summons::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  Summons summons{.to_tell = Duration(reader.read<int64_t>()), .about = reader.read<Incarnation>()};
  while (!reader.done()) {
    summons.items.push_back({reader.read<Jury>(), reader.read<uint32_t>()});
    if (summons.items.back().jury >= kJuries || summons.items.size() > kJuries) {
      return std::nullopt;
    }
  }
  return reader.ok() ? std::optional(std::move(summons)) : std::nullopt;
}

std::string Summons::bytes() const {
  std::string out(bytes_of(int64_t{to_tell.count()}));
  append(out, about);
  for (const Item& item : items) {
    append(out, item.jury);
    append(out, item.digest);
  }
  return out;
}

std::optional<Testimony> Testimony::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  Testimony testimony{.latest = Duration(reader.read<int64_t>()), .items = {}};
  while (!reader.done()) {
    Item& item = testimony.items.emplace_back(reader.read<uint8_t>(), reader.read<uint8_t>() != 0);
    item.epoch = reader.read<Epoch>();
    item.rebuild = reader.read<uint64_t>();
    item.voter_count = reader.read<uint8_t>();
    item.voters.resize(reader.read<uint8_t>());
    for (JuryVoter& voter : item.voters) {
      voter = {reader.read<PeerId>(),
               {{.host = reader.read<uint32_t>(), .port = reader.read<uint16_t>()}, reader.read<Incarnation>()}};
    }
  }
  return reader.ok() ? std::optional(std::move(testimony)) : std::nullopt;
}

std::string Testimony::bytes() const {
  std::string out(bytes_of(int64_t{latest.count()}));
  for (const Item& item : items) {
    append(out, item.juries);
    append(out, static_cast<uint8_t>(item.counts));
    append(out, item.epoch);
    append(out, item.rebuild);
    append(out, item.voter_count);
    append(out, static_cast<uint8_t>(item.voters.size()));
    for (const auto& [id, contact] : item.voters) {
      append(out, id);
      append(out, contact.address.host);
      append(out, contact.address.port);
      append(out, contact.incarnation);
    }
  }
  return out;
}

}  // namespace mosaic::dht
