// One peer's entries on its disk. docs/formats/store.md describes the files.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "dht/store.h"
#include "runtime/runtime.h"
#include "storage/lookup.h"
#include "storage/posting.h"
#include "storage/store_options.h"

namespace mosaic::storage {

// An entry that was read from the store, and owns its value.
struct StoredValue {
  dht::Version version{};
  std::string value;
};

struct ListSummary {
  dht::Key word{};
  // Live postings.
  uint64_t length = 0;
};

struct StoreTotals {
  // Live ones.
  uint64_t postings = 0;
  uint64_t lists = 0;
  // Sorted parts of lists in files. A lookup reads a little of each of its list's.
  uint64_t segments = 0;
  uint64_t disk_bytes = 0;
  // Since the store was opened.
  uint64_t lookups = 0;
  uint64_t postings_scanned = 0;
  uint64_t bytes_written = 0;
  uint64_t syncs = 0;
  uint64_t damage_found = 0;
  // A log ended within a write. On the peer's own disk that write was never acknowledged, but a copy may lack more.
  bool opened_torn = false;
};

// Every read verifies what it returns. On damage it reports the loss to the `on_loss` handler before it returns, and
// leaves the damaged entries out: so ask `ReplicaView::can_answer` after reading.
// Entries whose names start with 'p' but which are not well-formed postings are ignored.
class DiskStore final : public dht::Store {
 public:
  // Reads what the disk holds, and drops whatever is damaged. Throws std::runtime_error, having changed nothing, if a
  // newer version of Mosaic wrote the files, or one of them cannot be read.
  explicit DiskStore(Runtime& runtime, StoreOptions options = {});
  ~DiskStore() override;

  [[nodiscard]] bool apply(const dht::Batch& batch) override;
  [[nodiscard]] bool apply_from_reserve(const dht::Batch& batch) override;
  uint64_t bytes_until_full() const override;
  bool needs_room(const dht::Batch& batch) override;
  Future<bool> sync() override;
  void scan(dht::Key key, std::string_view name, dht::Key last, const Visitor& visit) override;
  void scan_deletions(const dht::Stretch& stretch, const Visitor& visit) override;
  void scan_latest(const dht::Stretch& stretch, float share, const Visitor& visit) override;
  dht::Digest digest(const dht::Stretch& stretch, uint64_t most_bytes) override;
  void drop(dht::Range range) override;
  uint64_t bytes_in(dht::Range range) const override;
  uint64_t room_bytes() const override;
  Duration keeps_deletions_for() const override;
  void on_loss(std::function<void(dht::Range)> handler) override;
  Task<> close(uint64_t run) override;
  uint64_t closed_by() const override;
  void put_note(std::string_view name, std::string_view value) override;
  const std::map<std::string, std::string, std::less<>>& notes() const override;

  // Entries of any kind, postings and their tombstones included. A miss never touches the disk, except for a posting.
  std::optional<StoredValue> get(dht::Key key, std::string_view name);
  // Like `get`, without reading the value.
  std::optional<dht::Version> version_of(dht::Key key, std::string_view name);
  // Visits the key's entries whose names start with `prefix`, in order.
  void scan_prefix(dht::Key key, std::string_view prefix, const Visitor& visit);
  // Visits the entries of one kind other than postings, in order, from key `first` to key `last` inclusive. It costs
  // nothing for entries of other kinds, and reads only memory: every value is given as empty.
  void scan_names(char kind, dht::Key first, dht::Key last, const Visitor& visit);
  // Entries of a kind other than postings, without those whose value is empty.
  uint64_t count_of_kind(char kind) const;

  // Answers `lookups[i]` in `answers[i]`. Many in one call are cheaper, since their reads overlap.
  void look_up(std::span<const Lookup> lookups, std::span<Nearest> answers);
  Nearest look_up(const Lookup& lookup);
  // The same on a spare core. Each answer covers all that the store held at the call, and has missed nothing that was
  // lost and restored meanwhile. `answers` is not touched until the task ends, and is then grown if it is too short.
  Task<> look_up_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers);
  // Whether `look_up` is likely to, while a spare core is free to do the waiting for `look_up_aside`.
  bool would_wait_for_disk();
  // Live postings.
  uint64_t list_length(dht::Key word) const;
  // The lists with postings or tombstones, in order of key.
  std::vector<ListSummary> lists_in(dht::Range range) const;
  // About `count` codes of live postings, drawn evenly at random, or all of them if the list has no more.
  std::vector<vision::Code> sample_codes(dht::Key word, size_t count);
  // Up to `count` of the list's tombstones, those that this peer stored last, in order of id.
  std::vector<PostingId> newest_tombstones(dht::Key word, size_t count);
  // The posting or its tombstone.
  std::optional<Posting> find_posting(dht::Key word, PostingId id);
  // The version of its tombstone, unless a posting has superseded that. It searches no run that has no tombstones.
  std::optional<dht::Version> deletion_of(dht::Key word, PostingId id);

  StoreTotals totals() const;

 private:
  struct Parts;

  bool apply_below(uint64_t mark, const dht::Batch& given);

  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::storage
