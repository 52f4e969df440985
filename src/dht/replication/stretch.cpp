#include "dht/replication/stretch.h"

#include <algorithm>

#include "dht/entry_wire.h"

namespace mosaic::dht {
namespace {

constexpr size_t kMostSummarized = 1024;

uint64_t hash_of(const Entry& entry) { return entry_hash(entry.key, entry.name, entry.version); }

// All entries, unless one of these is set.
struct Choice {
  bool only_deletions = false;
  float latest_share = 0;
};

// Returns the position of the first entry that `take` refuses, if any.
std::optional<Position> walk(Store& store, const Stretch& stretch, Choice choice, const Store::Visitor& take) {
  std::optional<Position> next;
  const auto visit = [&](const Entry& entry) {
    if (stretch.ends_before(entry)) {
      return false;
    }
    if (!take(entry)) {
      next = {entry.key, std::string(entry.name)};
    }
    return !next;
  };
  if (choice.only_deletions) {
    store.scan_deletions(stretch, visit);
  } else if (choice.latest_share > 0) {
    store.scan_latest(stretch, choice.latest_share, visit);
  } else {
    store.scan(stretch.from.key, stretch.from.name, stretch.until.key, visit);
  }
  return next;
}

}  // namespace

Position from_wire(const wire::Position& position) { return {Key{position.key()}, position.name()}; }

wire::Position to_wire(const Position& position) {
  wire::Position out;
  out.set_key(static_cast<uint64_t>(position.key));
  out.set_name(position.name);
  return out;
}

Digest from_wire(const wire::DifferenceReply::Stretch& outlined) {
  return {.lasting = {outlined.lasting_sum(), outlined.lasting_bytes()},
          .deletions = {outlined.deletions_sum(), outlined.deletions_bytes()},
          .next = outlined.has_until() ? std::optional(from_wire(outlined.until())) : std::nullopt};
}

wire::DifferenceReply::Stretch to_wire(const Digest& digest) {
  wire::DifferenceReply::Stretch out;
  out.set_lasting_sum(digest.lasting.sum);
  out.set_lasting_bytes(digest.lasting.bytes);
  out.set_deletions_sum(digest.deletions.sum);
  out.set_deletions_bytes(digest.deletions.bytes);
  if (digest.next) {
    *out.mutable_until() = to_wire(*digest.next);
  }
  return out;
}

Stretch stretch_of(const wire::DifferenceRequest& request, Range range) {
  const Position end = Position::after(range.last());
  return {from_wire(request.from()), request.has_until() ? std::min(from_wire(request.until()), end) : end};
}

wire::DifferenceRequest request_for(const Stretch& stretch, Range range) {
  wire::DifferenceRequest request;
  *request.mutable_from() = to_wire(stretch.from);
  if (stretch.until != Position::after(range.last())) {
    *request.mutable_until() = to_wire(stretch.until);
  }
  return request;
}

Summary summarize(Store& store, const Stretch& stretch, bool only_deletions, size_t most_bytes) {
  Summary summary;
  summary.next = walk(store, stretch, {.only_deletions = only_deletions}, [&](const Entry& entry) {
    if (summary.hashes.size() == kMostSummarized * sizeof(uint64_t) || summary.bytes >= most_bytes) {
      return false;
    }
    append(summary.hashes, hash_of(entry));
    summary.bytes += entry_bytes(entry.name.size(), entry.value.size());
    return true;
  });
  return summary;
}

Digest outline_first(Store& store, const Stretch& stretch, uint64_t stretch_bytes) {
  if (stretch_bytes > 0) {
    return store.digest(stretch, stretch_bytes);
  }
  const Summary page = summarize(store, stretch, false, kOutlinedBytes);
  Digest digest = store.digest({stretch.from, page.next.value_or(stretch.until)}, Store::kAnyBytes);
  digest.next = digest.next ? digest.next : page.next;
  digest.bytes_read = page.bytes;
  return digest;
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
  const Choice choice{request.only_deletions(), request.latest_share()};
  const std::optional<Position> next = walk(store, stretch, choice, [&](const Entry& entry) {
    const bool has_room = missing.bytes().size() < page_bytes;
    if (has_room && !std::ranges::binary_search(held, hash_of(entry))) {
      missing.add(entry);
    }
    return has_room;
  });
  if (next) {
    *reply.mutable_resume() = to_wire(*next);
  }
  reply.set_entries(to_wire(missing));
}

}  // namespace mosaic::dht
