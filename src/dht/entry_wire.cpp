#include "dht/entry_wire.h"

#include <algorithm>
#include <array>
#include <bit>

namespace mosaic::dht {
namespace {

// What an entry shares with the one before it.
struct Head {
  uint8_t has_its_key : 1;
  uint8_t has_its_version : 1;
  uint8_t has_its_name_size : 1;
  uint8_t name_bytes : 5;
};
static_assert(Packed<Head>);

// It also bounds what a short message can unfold into.
constexpr size_t kMostSharedNameBytes = 31;
// The size follows in full.
constexpr uint8_t kLongValue = UINT8_MAX;

using VersionBytes = std::array<char, sizeof(Version)>;

// Epochs and tickets are small numbers, so most of their bytes agree.
void append_changed_bytes(std::string& out, Version version, Version before) {
  const auto bytes = std::bit_cast<VersionBytes>(version);
  const size_t mask_at = out.size();
  out += '\0';
  for (size_t i = 0; i < bytes.size(); ++i) {
    if (bytes[i] != std::bit_cast<VersionBytes>(before)[i]) {
      out[mask_at] = static_cast<char>(out[mask_at] | (1 << i));
      out += bytes[i];
    }
  }
}

Version read_changed_bytes(ByteReader& reader, Version before) {
  auto bytes = std::bit_cast<VersionBytes>(before);
  for (unsigned mask = reader.read<uint8_t>(); mask != 0; mask &= mask - 1) {
    bytes[std::countr_zero(mask)] = reader.read<char>();
  }
  return std::bit_cast<Version>(bytes);
}

}  // namespace

std::string to_wire(const Batch& batch) {
  std::string out;
  out.reserve(batch.bytes().size());
  Entry before;
  for (const Entry& entry : batch) {
    const std::string_view start = entry.name.substr(0, kMostSharedNameBytes);
    const Head head{.has_its_key = entry.key == before.key,
                    .has_its_version = entry.version == before.version,
                    .has_its_name_size = entry.name.size() == before.name.size(),
                    .name_bytes = static_cast<uint8_t>(std::ranges::mismatch(start, before.name).in1 - start.begin())};
    append(out, head);
    if (!head.has_its_key) {
      append(out, entry.key);
    }
    if (!head.has_its_version) {
      append_changed_bytes(out, entry.version, before.version);
    }
    if (!head.has_its_name_size) {
      append(out, static_cast<uint8_t>(entry.name.size()));
    }
    out += entry.name.substr(head.name_bytes);
    append(out, static_cast<uint8_t>(std::min<size_t>(entry.value.size(), kLongValue)));
    if (entry.value.size() >= kLongValue) {
      append(out, static_cast<uint32_t>(entry.value.size()));
    }
    out += entry.value;
    before = entry;
  }
  return out;
}

std::optional<Batch> batch_from_wire(std::string_view bytes) {
  Batch batch;
  // A posting's entry grows by half.
  batch.reserve(bytes.size() * 3 / 2);
  Entry entry;
  std::string name;
  for (ByteReader reader(bytes); !reader.done();) {
    const auto head = reader.read<Head>();
    entry.key = head.has_its_key ? entry.key : reader.read<Key>();
    entry.version = head.has_its_version ? entry.version : read_changed_bytes(reader, entry.version);
    const size_t name_size = head.has_its_name_size ? name.size() : reader.read<uint8_t>();
    if (head.name_bytes > std::min(name.size(), name_size)) {
      return std::nullopt;
    }
    name.resize(head.name_bytes);
    entry.name = name.append(reader.take(name_size - head.name_bytes));
    const auto short_size = reader.read<uint8_t>();
    entry.value = reader.take(short_size == kLongValue ? reader.read<uint32_t>() : short_size);
    if (!reader.ok() || entry.value.size() > kMaxValueBytes) {
      return std::nullopt;
    }
    batch.add(entry);
  }
  return batch;
}

}  // namespace mosaic::dht
