#pragma once

#include <map>
#include <string>

#include "dht/store.h"

namespace mosaic::dht::testing {

// A real store's day would take too long to simulate.
inline constexpr Duration kDeletionsKeptFor = 1h;

// The obvious store. A copy of its `Contents` is an old disk.
class MemoryStore final : public Store {
 public:
  struct Contents {
    std::map<std::pair<Key, std::string>, std::pair<Version, std::string>> entries;
    std::map<std::string, std::string, std::less<>> notes;
    uint64_t closed_by = 0;
    // If not, a digest counts as reading its entries.
    bool keeps_sums = true;
  };

  MemoryStore(Clock& clock, Contents& contents) : clock_(clock), contents_(contents) {}

  bool apply_from_reserve(const Batch& batch) override { return apply(batch); }
  uint64_t bytes_until_full() const override { return full ? 0 : bytes_left; }
  bool needs_room(const Batch& batch) override {
    for (const Entry& entry : batch) {
      if (!takes_deletions || !entry.value.empty()) {
        return true;
      }
    }
    return false;
  }

  bool apply(const Batch& batch) override {
    if (has_failed || (full && needs_room(batch))) {
      return false;
    }
    for (const Entry& entry : batch) {
      auto& stored = contents_.entries[{entry.key, std::string(entry.name)}];
      stored = std::max(stored, {entry.version, std::string(entry.value)});
    }
    return true;
  }

  Future<bool> sync() override {
    const Promise<bool> synced(clock_);
    clock_.schedule(clock_.now() + sync_time(), [synced, works = !fails_syncs] { synced.set(works); });
    return synced.future();
  }

  void scan(Key key, std::string_view name, Key last, const Visitor& visit) override {
    walk({{key, std::string(name)}, Position::after(last)}, [&](const Entry& entry) { return read(entry, visit); });
  }

  // Every entry without a value passes for a deletion.
  void scan_deletions(const Stretch& stretch, const Visitor& visit) override {
    walk(stretch, [&](const Entry& entry) { return !entry.value.empty() || read(entry, visit); });
  }

  // It does not know which came last.
  void scan_latest(const Stretch& /*stretch*/, float /*share*/, const Visitor& /*visit*/) override {}

  Digest digest(const Stretch& stretch, uint64_t most_bytes) override {
    constexpr uint64_t kMostRead = 400'000;
    Digest digest;
    walk(stretch, [&](const Entry& entry) {
      if (digest.bytes() >= most_bytes || digest.bytes_read >= kMostRead) {
        digest.next = {entry.key, std::string(entry.name)};
      } else {
        (entry.value.empty() ? digest.deletions : digest.lasting)
            .add(
                {entry_hash(entry.key, entry.name, entry.version), entry_bytes(entry.name.size(), entry.value.size())});
        digest.bytes_read = contents_.keeps_sums ? 0 : digest.bytes();
      }
      return !digest.next;
    });
    return digest;
  }

  void drop(Range range) override {
    std::erase_if(contents_.entries, [&](const auto& entry) { return range.contains(entry.first.first); });
  }

  uint64_t bytes_in(Range range) const override {
    uint64_t bytes = 0;
    for (auto at = contents_.entries.lower_bound({range.first, {}});
         at != contents_.entries.end() && range.contains(at->first.first); ++at) {
      bytes += at->second.second.size() + 1;
    }
    return bytes;
  }

  uint64_t room_bytes() const override { return full || nearly_full || has_failed ? 0 : bytes_left; }
  void on_loss(std::function<void(Range)> handler) override { on_loss_ = std::move(handler); }

  Duration keeps_deletions_for() const override { return kDeletionsKeptFor; }

  Task<> close(uint64_t run) override {
    contents_.closed_by = run;
    co_return;
  }
  uint64_t closed_by() const override { return closed_by_; }

  void put_note(std::string_view name, std::string_view value) override {
    contents_.notes.erase(std::string(name));
    if (!value.empty()) {
      contents_.notes.emplace(name, value);
    }
  }
  const std::map<std::string, std::string, std::less<>>& notes() const override { return contents_.notes; }

  void lose(Range range) {
    drop(range);
    on_loss_(range);
  }

  bool full = false;
  // It asks for no more ranges, but still takes entries.
  bool nearly_full = false;
  // What it reports, however much it stores.
  uint64_t bytes_left = uint64_t{1} << 40;
  // As after an error in writing: it takes nothing, and reports no room.
  bool has_failed = false;
  bool fails_syncs = false;
  // Even when it is full.
  bool takes_deletions = false;
  std::function<Duration()> sync_time = [] { return 1ms; };
  uint64_t bytes_scanned = 0;

 private:
  void walk(const Stretch& stretch, const Visitor& visit) const {
    for (auto at = contents_.entries.lower_bound({stretch.from.key, stretch.from.name}); at != contents_.entries.end();
         ++at) {
      const Entry entry{at->first.first, at->first.second, at->second.first, at->second.second};
      if (stretch.ends_before(entry) || !visit(entry)) {
        return;
      }
    }
  }

  bool read(const Entry& entry, const Visitor& visit) {
    bytes_scanned += entry_bytes(entry.name.size(), entry.value.size());
    return visit(entry);
  }

  Clock& clock_;
  Contents& contents_;
  uint64_t closed_by_ = std::exchange(contents_.closed_by, 0);
  std::function<void(Range)> on_loss_;
};

}  // namespace mosaic::dht::testing
