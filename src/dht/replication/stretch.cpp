#include "dht/replication/stretch.h"

#include <algorithm>

#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr size_t kMostSummarized = 1024;
constexpr size_t kHeaderBytes = sizeof(Key) + sizeof(Version) + sizeof(uint32_t);

// Stands for the entry where copies are compared. The value follows from the rest.
uint64_t hash_of(const Entry& entry) {
  return hash64(entry.name, hash64(bytes_of(entry.version), static_cast<uint64_t>(entry.key)));
}

// Returns the position of the first entry that `take` refuses, if any.
std::optional<wire::Position> walk(Store& store, const Stretch& stretch, const Store::Visitor& take) {
  std::optional<wire::Position> next;
  store.scan(Key{stretch.from.key()}, stretch.from.name(), stretch.range.last(), [&](const Entry& entry) {
    if (stretch.until && std::tuple(entry.key, entry.name) >=
                             std::tuple(Key{stretch.until->key()}, std::string_view(stretch.until->name()))) {
      return false;
    }
    if (!take(entry)) {
      next.emplace().set_key(static_cast<uint64_t>(entry.key));
      next->set_name(std::string(entry.name));
    }
    return !next;
  });
  return next;
}

}  // namespace

Summary summarize(Store& store, const Stretch& stretch, size_t most_bytes) {
  Summary summary;
  summary.next = walk(store, stretch, [&](const Entry& entry) {
    if (summary.hashes.size() == kMostSummarized * sizeof(uint64_t) || summary.bytes >= most_bytes) {
      return false;
    }
    const uint64_t hash = hash_of(entry);
    append(summary.hashes, hash);
    summary.digest += hash;
    summary.bytes += kHeaderBytes + entry.name.size() + entry.value.size();
    return true;
  });
  return summary;
}

void find_missing(Store& store, const Stretch& stretch, const wire::DifferenceRequest& request,
                  wire::DifferenceReply& reply) {
  std::vector<uint64_t> held;
  for (ByteReader reader(request.hashes()); !reader.done();) {
    held.push_back(reader.read<uint64_t>());
  }
  std::ranges::sort(held);
  const size_t page_bytes = std::clamp<size_t>(request.page_bytes(), 1, kMaxPageBytes);
  Batch missing;
  const std::optional<wire::Position> next = walk(store, stretch, [&](const Entry& entry) {
    const bool has_room = missing.bytes().size() < page_bytes;
    if (has_room && !std::ranges::binary_search(held, hash_of(entry))) {
      missing.add(entry);
    }
    return has_room;
  });
  if (next) {
    *reply.mutable_resume() = *next;
  }
  reply.set_entries(missing.bytes());
}

}  // namespace mosaic::dht
