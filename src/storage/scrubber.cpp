#include "storage/scrubber.h"

#include <algorithm>
#include <map>

namespace mosaic::storage {
namespace {

constexpr uint64_t kBytesPerMicrosecond = 8;
// The peer catches up with the others first.
constexpr Duration kLeastWait = 1min;
// A crash costs this much of a pass.
constexpr Duration kTimeBetweenSaves = 1min;
// A restart forgets damage until its file has been replaced, so the pass stays at that file for this long.
constexpr Duration kTimeToMend = 10s;

int64_t calendar_seconds(const Clock& clock) { return clock.calendar_time().time_since_epoch().count(); }

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Contents& contents, Saver& saver, const StoreOptions& options,
                   std::function<void()> on_damage)
    : runtime_(runtime),
      contents_(contents),
      saver_(saver),
      options_(options),
      on_damage_(std::move(on_damage)),
      timer_(runtime.clock) {
  // A pass can be due that far ahead only if the calendar has gone back.
  const int64_t due_at = contents_.scrub().due_at;
  if (due_at == 0 || due_at > calendar_seconds(runtime_.clock) + (2 * options_.scrub_interval / 1s)) {
    plan_next_pass();
  }
  wait_until_due();
}

void Scrubber::start_soon() {
  if (const int64_t now = calendar_seconds(runtime_.clock); running_.size() == 0 && contents_.scrub().due_at > now) {
    contents_.scrub().due_at = now;
    wait_until_due();
  }
}

void Scrubber::plan_next_pass() {
  contents_.scrub() = {.due_at =
                           calendar_seconds(runtime_.clock) + (runtime_.random.jitter(options_.scrub_interval) / 1s)};
}

void Scrubber::wait_until_due() {
  const std::chrono::seconds wait(contents_.scrub().due_at - calendar_seconds(runtime_.clock));
  timer_.set(runtime_.clock.now() + std::max<Duration>(wait, kLeastWait), [this] { running_.spawn(pass()); });
}

Task<> Scrubber::pass() {
  std::multimap<FileNumber, std::function<Task<>()>> parts;
  for (const auto& [word, list] : contents_.lists()) {
    parts.emplace(list.tree()->file_number(), [this, word = word] { return scrub_tree(word); });
    for (const std::shared_ptr<Segment>& segment : list.segments()) {
      parts.emplace(segment->file().number, [this, weak = std::weak_ptr(segment)] { return scrub_segment(weak); });
    }
  }
  for (const ValueTable::FileUse& use : contents_.values().stored_files()) {
    parts.emplace(use.file->number, [this, weak = std::weak_ptr(use.file)] { return scrub_values(weak); });
  }
  Time saved_at = runtime_.clock.now();
  for (auto part = parts.lower_bound(contents_.scrub().next_file); part != parts.end(); ++part) {
    contents_.scrub().next_file = part->first;
    if (runtime_.clock.now() >= saved_at + kTimeBetweenSaves) {
      co_await saver_.commit_files();
      saved_at = runtime_.clock.now();
    }
    co_await part->second();
  }
  plan_next_pass();
  co_await saver_.commit_files();
  wait_until_due();
}

Task<> Scrubber::scrub_tree(dht::Key word) {
  if (contents_.list(word) == nullptr) {
    co_return;
  }
  const std::shared_ptr<const CellTree> tree = contents_.list(word)->tree();
  const bool is_intact = co_await examine([tree] { return tree->file_intact(); });
  if (PostingList* list = contents_.list(word); !is_intact && list != nullptr && list->tree() == tree) {
    list->wear().tree_file_damaged = true;
    on_damage_();
  }
}

Task<> Scrubber::scrub_segment(std::weak_ptr<const Segment> weak) {
  if (const std::shared_ptr<const Segment> segment = weak.lock()) {
    co_await Sleep(runtime_.clock, Duration(segment->stored_bytes() / kBytesPerMicrosecond));
    co_await runtime_.workers.run([segment] { segment->verify(); });
    if (PostingList* list = contents_.list(segment->word())) {
      contents_.settle_damage(*list);
    }
    co_await Sleep(runtime_.clock, segment->damaged() ? kTimeToMend : 0s);
  }
}

Task<> Scrubber::scrub_values(std::weak_ptr<const StoredFile> weak) {
  if (const std::shared_ptr<const StoredFile> file = weak.lock()) {
    co_await Sleep(runtime_.clock, Duration(file->body.size() / kBytesPerMicrosecond));
    const auto damaged = std::make_shared<std::vector<dht::Position>>();
    if (!co_await examine([file, damaged] { return ValueFile::verify(*file, *damaged); })) {
      // This reports the losses even if the disk has no room to write the file again.
      for (const dht::Position& position : *damaged) {
        contents_.values().get(position.key, position.name);
      }
      contents_.values().suspect(file->number);
      on_damage_();
      co_await Sleep(runtime_.clock, kTimeToMend);
    }
  }
}

Task<bool> Scrubber::examine(std::function<bool()> is_intact) {
  const auto intact = std::make_shared<bool>();
  co_await runtime_.workers.run([intact, is_intact = std::move(is_intact)] { *intact = is_intact(); });
  co_return *intact;
}

}  // namespace mosaic::storage
