#include "storage/disk_store.h"

#include <fmt/format.h>

#include <set>

#include "storage/compactor.h"
#include "storage/contents.h"
#include "storage/digester.h"
#include "storage/finder.h"
#include "storage/log_records.h"
#include "storage/saver.h"
#include "storage/scrubber.h"

namespace mosaic::storage {
namespace {

constexpr std::string_view kClosingNote = "closed-by";
// Entries up to this size, other than live postings, are taken on a full disk, so that removals still work.
constexpr size_t kSmallValueBytes = 1024;

bool takes_room(const dht::Entry& entry, const StoreOptions& options) {
  return entry.value.size() > (entry.name.starts_with(kPostingKind) ? 0 : kSmallValueBytes) &&
         entry.name.find_first_of(options.kinds_of_removals) != 0;
}

// A checkpoint's files take this much for so many bytes of the log, which is removed only afterwards.
uint64_t flushed_size(uint64_t logged_bytes) { return logged_bytes + (logged_bytes / 4); }

// A few logs, their copies and the values that a checkpoint moves must fit beside a full store.
StoreOptions with_logs_to_scale(StoreOptions options) {
  constexpr uint64_t kLogsInLimit = 128;
  options.log_file_bytes = std::min(options.log_file_bytes, options.max_disk_bytes / kLogsInLimit);
  return options;
}

bool exceeds(uint64_t logged_bytes, uint64_t room) { return logged_bytes + flushed_size(logged_bytes) >= room; }

std::set<dht::Key> keys_of_new_large_values(DiskStore& store, const StoreOptions& options, const dht::Batch& batch) {
  std::set<dht::Key> keys;
  for (const dht::Entry& entry : batch) {
    if (!entry.name.starts_with(kPostingKind) && takes_room(entry, options) &&
        store.version_of(entry.key, entry.name) < entry.version) {
      keys.insert(entry.key);
    }
  }
  return keys;
}

dht::Batch entries_before(const dht::Batch& batch, const dht::Entry& end) {
  dht::Batch before;
  for (auto entry = batch.begin(); (*entry).name.data() != end.name.data(); ++entry) {
    before.add(*entry);
  }
  return before;
}

}  // namespace

struct DiskStore::Parts {
  Parts(Runtime& runtime, StoreOptions store_options)
      : runtime(runtime),
        options(with_logs_to_scale(store_options)),
        files(runtime.disk, options),
        contents(runtime.clock, files, options, [this](dht::Key key) { report_loss(key); }),
        writer(runtime, files, contents),
        saver(runtime, files, contents, writer, options, recover_and_report(), [this] { after_checkpoint(); }),
        compactor(runtime, files, contents, writer, saver, options),
        scrubber(runtime, contents, saver, options, [this] { compactor.start(); }) {
    opened = true;
    if (totals.damage_found > 0) {
      scrubber.start_soon();
    }
  }

  Recovery recover_and_report() {
    const Recovery recovery = recover(files, contents);
    totals.opened_torn = recovery.has_torn_log;
    if (recovery.damaged_log_bytes > 0 || recovery.unreadable_parts > 0) {
      ++totals.damage_found;
      runtime.log.warn(fmt::format(
          "The store is damaged: left out {} bytes of its log and {} other parts. Other peers will supply them again.",
          recovery.damaged_log_bytes, recovery.unreadable_parts));
    }
    // Nothing shows that a log is missing or cut short. But a mark in the only one has all before it in other files.
    const auto mark = contents.notes().find(kClosingNote);
    if (mark != contents.notes().end() && files.logs().back() == recovery.first_log) {
      closed_by = ByteReader(mark->second).read<uint64_t>();
    }
    contents.put_note(kClosingNote, {});
    return recovery;
  }

  void report_loss(dht::Key key) {
    ++totals.damage_found;
    runtime.log.warn(fmt::format("The disk returned damaged data for key {:016x}. Other peers will supply it again.",
                                 static_cast<uint64_t>(key)));
    if (opened) {
      if (contents.notes().contains(kClosingNote)) {
        put_note(kClosingNote, {});
      }
      // Salvaged rows are in memory until then.
      saver.request_checkpoint();
      compactor.review_soon();
      scrubber.start_soon();
    }
    if (loss_handler) {
      loss_handler(dht::Range::around(key, dht::Range::kMaxDepth));
    }
  }

  void after_checkpoint() {
    compactor.start();
    compactor.review_soon();
  }

  void put_note(std::string_view name, std::string_view value) {
    std::string payload;
    append_note(payload, name, value);
    contents.put_note(name, value);
    saver.record({FrameKind::note, payload});
  }

  void record(Frame frame) {
    saver.record(frame);
    compactor.review_soon();
  }

  void count_lookups(size_t count) {
    totals.lookups += count;
    compactor.count_lookups(count);
  }

  // Before it says that there is none, it looks whether the disk has more free space by now.
  uint64_t room_below(uint64_t mark) {
    const uint64_t promised = flushed_size(saver.unflushed_bytes());
    if (files.bytes_below(mark) <= promised) {
      files.measure_disk();
    }
    return files.bytes_below(mark) - std::min(promised, files.bytes_below(mark));
  }

  Runtime& runtime;
  const StoreOptions options;
  StoreTotals totals;
  std::function<void(dht::Range)> loss_handler;
  bool opened = false;
  uint64_t closed_by = 0;
  StoreFiles files;
  Contents contents;
  Finder finder{runtime.spare_cores, contents};
  FileWriter writer;
  Saver saver;
  Compactor compactor;
  Scrubber scrubber;
};

DiskStore::DiskStore(Runtime& runtime, StoreOptions options) : parts_(std::make_unique<Parts>(runtime, options)) {}

DiskStore::~DiskStore() = default;

bool DiskStore::apply(const dht::Batch& batch) { return apply_below(kGrowthEndsAt, batch); }

bool DiskStore::apply_from_reserve(const dht::Batch& batch) { return apply_below(kReserveEndsAt, batch); }

uint64_t DiskStore::bytes_until_full() const { return parts_->room_below(kGrowthEndsAt); }

bool DiskStore::needs_room(const dht::Batch& batch) {
  for (const dht::Entry& entry : batch) {
    if (takes_room(entry, parts_->options) && version_of(entry.key, entry.name) < entry.version) {
      return true;
    }
  }
  return false;
}

bool DiskStore::apply_below(uint64_t mark, const dht::Batch& given) {
  // The entries would wait in memory, and the peer's own clients can still bring some.
  if (!parts_->saver.accepts_entries() || parts_->runtime.disk.has_stalled()) {
    return false;
  }
  const std::optional<dht::Batch> unpacked = with_codes_in_full(given);
  const dht::Batch& batch = unpacked ? *unpacked : given;
  const uint64_t room = parts_->room_below(mark);
  uint64_t taken = 0;
  const uint32_t now = parts_->contents.running_seconds();
  // These are taken whole or not at all, since a listing depends on its image's body and on its thumbnail.
  const std::set<dht::Key> indivisible = exceeds(batch.bytes().size(), room)
                                             ? keys_of_new_large_values(*this, parts_->options, batch)
                                             : std::set<dht::Key>();
  std::set<dht::Key> begun;
  // What follows a missing posting under its word may depend on it.
  std::optional<dht::Key> incomplete;
  // Only winners are logged. Usually all are, and then no copy is made.
  std::optional<dht::Batch> winners;
  const auto recalled = parts_->contents.recall();
  for (const dht::Entry& entry : batch) {
    bool won = false;
    const bool is_full = exceeds(taken, room);
    if (!is_full && indivisible.contains(entry.key)) {
      begun.insert(entry.key);
    }
    if (is_full && !begun.contains(entry.key) &&
        (takes_room(entry, parts_->options) || indivisible.contains(entry.key) || entry.key == incomplete)) {
      if (version_of(entry.key, entry.name) < entry.version) {
        incomplete = entry.key;
      }
    } else {
      won = parts_->contents.merge(entry, now);
      taken += won ? entry.name.size() + entry.value.size() : 0;
    }
    if (won && winners) {
      winners->add(entry);
    } else if (!won && !winners) {
      winners = entries_before(batch, entry);
    }
  }
  parts_->contents.fill_cells();
  if (const dht::Batch& logged = winners ? *winners : batch; !logged.empty()) {
    parts_->record({FrameKind::entries, logged.bytes()});
  }
  return !incomplete;
}

Future<bool> DiskStore::sync() { return parts_->saver.sync(); }

void DiskStore::scan(dht::Key key, std::string_view name, dht::Key last, const Visitor& visit) {
  parts_->contents.scan(key, name, last, visit);
}

void DiskStore::scan_deletions(const dht::Stretch& stretch, const Visitor& visit) {
  parts_->contents.scan_lists(stretch, {.only_deletions = true}, visit);
}

// Values need no such guess, since their names are in memory.
void DiskStore::scan_latest(const dht::Stretch& stretch, float share, const Visitor& visit) {
  parts_->contents.scan_lists(stretch, {.latest_share = share}, visit);
}

dht::Digest DiskStore::digest(const dht::Stretch& stretch, uint64_t most_bytes) {
  return digest_of(parts_->contents, stretch, most_bytes);
}

void DiskStore::drop(dht::Range range) {
  parts_->contents.drop(range);
  parts_->record({FrameKind::drop, drop_payload(range)});
}

uint64_t DiskStore::bytes_in(dht::Range range) const {
  uint64_t bytes = parts_->contents.values().bytes_in(range);
  for (const auto& [word, list] : parts_->contents.lists_in(range)) {
    bytes += list.current_bytes();
  }
  return bytes;
}

uint64_t DiskStore::room_bytes() const {
  parts_->files.measure_disk();
  // Checkpoints and merges hold entries twice for a moment, which is what the rest of the limit is for.
  const bool is_rewriting = parts_->saver.is_checkpointing() || parts_->compactor.is_working();
  const uint64_t taken = is_rewriting ? bytes_in({}) : parts_->files.used_bytes();
  const uint64_t mark = parts_->files.bytes_at(kRoomEndsAt);
  return parts_->saver.accepts_entries() ? std::min(mark - std::min(mark, taken), bytes_until_full()) : 0;
}

Duration DiskStore::keeps_deletions_for() const { return parts_->options.tombstone_lifetime; }

void DiskStore::on_loss(std::function<void(dht::Range)> handler) { parts_->loss_handler = std::move(handler); }

Task<> DiskStore::close(uint64_t run) {
  put_note(kClosingNote, bytes_of(run));
  parts_->saver.request_checkpoint();
  while (parts_->saver.is_checkpointing()) {
    co_await Sleep(parts_->runtime.clock, 2ms);
  }
}

uint64_t DiskStore::closed_by() const { return parts_->totals.damage_found == 0 ? parts_->closed_by : 0; }

void DiskStore::put_note(std::string_view name, std::string_view value) { parts_->put_note(name, value); }

const std::map<std::string, std::string, std::less<>>& DiskStore::notes() const { return parts_->contents.notes(); }

std::optional<StoredValue> DiskStore::get(dht::Key key, std::string_view name) {
  if (const std::optional<PostingId> id = PostingName::parse(name)) {
    const std::optional<Posting> posting = find_posting(key, *id);
    if (!posting) {
      return std::nullopt;
    }
    return StoredValue{posting->version, std::string(posting->value ? bytes_of(*posting->value) : "")};
  }
  const std::optional<dht::Entry> entry = parts_->contents.values().get(key, name);
  return entry ? std::optional(StoredValue{entry->version, std::string(entry->value)}) : std::nullopt;
}

std::optional<dht::Version> DiskStore::version_of(dht::Key key, std::string_view name) {
  if (const std::optional<PostingId> id = PostingName::parse(name)) {
    const std::optional<Posting> posting = find_posting(key, *id);
    return posting ? std::optional(posting->version) : std::nullopt;
  }
  return parts_->contents.values().version_of(key, name);
}

void DiskStore::scan_prefix(dht::Key key, std::string_view prefix, const Visitor& visit) {
  if (prefix.empty() || prefix.starts_with(kPostingKind)) {
    scan(key, prefix, key, [&](const dht::Entry& entry) { return entry.name.starts_with(prefix) && visit(entry); });
  } else {
    parts_->contents.values().scan(
        {.kind = ValueTable::kind_of(prefix), .key = key, .name = prefix, .last = key, .prefix = prefix}, visit);
  }
}

void DiskStore::scan_names(char kind, dht::Key first, dht::Key last, const Visitor& visit) {
  parts_->contents.values().scan(
      {.kind = static_cast<ValueTable::Kind>(kind), .key = first, .last = last, .with_values = false}, visit);
}

uint64_t DiskStore::count_of_kind(char kind) const {
  return parts_->contents.values().count_of_kind(static_cast<ValueTable::Kind>(kind));
}

void DiskStore::look_up(std::span<const Lookup> lookups, std::span<Nearest> answers) {
  check(answers.size() >= lookups.size(), "there is room for every answer");
  parts_->count_lookups(lookups.size());
  parts_->finder.look_up(lookups, answers);
}

Task<> DiskStore::look_up_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers) {
  parts_->count_lookups(lookups.size());
  return parts_->finder.look_up_aside(std::move(lookups), answers);
}

bool DiskStore::would_wait_for_disk() { return parts_->finder.would_fetch_aside(); }

Nearest DiskStore::look_up(const Lookup& lookup) {
  Nearest answer;
  look_up({&lookup, 1}, {&answer, 1});
  return answer;
}

uint64_t DiskStore::list_length(dht::Key word) const {
  const PostingList* list = parts_->contents.list(word);
  return list != nullptr ? list->length() : 0;
}

std::vector<ListSummary> DiskStore::lists_in(dht::Range range) const {
  std::vector<ListSummary> summaries;
  for (const auto& [word, list] : parts_->contents.lists_in(range)) {
    if (list.current_bytes() > 0) {
      summaries.push_back({word, list.length()});
    }
  }
  return summaries;
}

std::vector<vision::Code> DiskStore::sample_codes(dht::Key word, size_t count) {
  PostingList* list = parts_->contents.list(word);
  if (list == nullptr) {
    return {};
  }
  std::vector<vision::Code> codes = list->sample_codes(count, parts_->runtime.random);
  parts_->contents.settle_damage(*list);
  return codes;
}

std::vector<PostingId> DiskStore::newest_tombstones(dht::Key word, size_t count) {
  PostingList* list = parts_->contents.list(word);
  if (list == nullptr) {
    return {};
  }
  std::vector<PostingId> ids = list->newest_tombstones(count);
  parts_->contents.settle_damage(*list);
  return ids;
}

std::optional<Posting> DiskStore::find_posting(dht::Key word, PostingId id) {
  PostingList* list = parts_->contents.list(word);
  if (list == nullptr) {
    return std::nullopt;
  }
  const std::optional<Posting> posting = list->find(id);
  return parts_->contents.settle_damage(*list) ? list->find(id) : posting;
}

std::optional<dht::Version> DiskStore::deletion_of(dht::Key word, PostingId id) {
  const PostingList* list = parts_->contents.list(word);
  const std::optional<Posting> found =
      list != nullptr && list->may_have_tombstone_of(id.image) ? find_posting(word, id) : std::nullopt;
  return found && !found->value ? std::optional(found->version) : std::nullopt;
}

StoreTotals DiskStore::totals() const {
  StoreTotals totals = parts_->totals;
  for (const auto& [word, list] : parts_->contents.lists()) {
    totals.postings += list.length();
    totals.lists += list.current_bytes() > 0 ? 1 : 0;
    totals.segments += list.segments().size();
  }
  totals.postings_scanned = parts_->finder.postings_scanned();
  totals.disk_bytes = parts_->files.used_bytes();
  totals.bytes_written = parts_->files.bytes_written();
  totals.syncs = parts_->saver.syncs();
  return totals;
}

}  // namespace mosaic::storage
