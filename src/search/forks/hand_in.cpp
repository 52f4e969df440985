#include "search/forks/hand_in.h"

#include <fmt/core.h>

#include "dht/consensus/lineage.h"
#include "dht/consensus/overruled_copies.h"
#include "dht/gather.h"
#include "search/archive/archive_file.h"

namespace mosaic::search {
namespace {

using Kind = SetAsideFile::Kind;

constexpr size_t kItemsAtOnce = 16;
constexpr Duration kTimeToAbsorb = 20s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kPauseForTheDisk = 10s;

struct Opened {
  // Null without an error if the file has been deleted.
  std::shared_ptr<const MappedFile> file{};
  std::optional<std::string> error{};
};

Opened open_file(Disk& disk, const std::string& name) {
  try {
    return {.file = disk.map(name)};
  } catch (const UnreadableFile& error) {
    return {.error = error.what()};
  }
}

}  // namespace

HandIn::HandIn(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, Restorer& restorer, Traces& traces,
               HandInNotices& notices)
    : runtime_(runtime),
      dht_(dht),
      store_(store),
      restorer_(restorer),
      traces_(traces),
      notices_(notices),
      review_soon_(runtime.clock) {
  for (const std::string& name : runtime.disk.list()) {
    if (const std::optional<SetAsideFile> file = SetAsideFile::named(name)) {
      // Better a start that fails than one that keeps all searches partial.
      std::ignore = runtime.disk.map(name);
      files_.insert(*file);
    }
  }
  const auto review_soon = [this] { review_soon_.set(runtime_.clock.now(), [this] { review(); }); };
  dht.overruled_copies().on_added(review_soon);
  dht.stay_while([this] { return is_pending(); }, [this] { return damage(); });
  if (is_pending()) {
    review_soon();
  }
}

HandIn::~HandIn() {
  dht_.overruled_copies().on_added(nullptr);
  dht_.stay_while([] { return false; }, [] { return std::nullopt; });
}

bool HandIn::is_pending() const { return !files_.empty() || !dht_.overruled_copies().all().empty(); }

std::optional<std::string> HandIn::damage() const {
  if (flaws_.empty()) {
    return std::nullopt;
  }
  return fmt::format(
      "In this peer's folder, {} {}, so the network may lack some of its records. Put a sound copy in its place and "
      "restart the peer, or delete the file to give them up.",
      flaws_.begin()->first, flaws_.begin()->second);
}

void HandIn::review() {
  std::set<dht::Range> owed = dht_.overruled_copies().all();
  if (!owed.empty() && setting_aside_.size() == 0) {
    setting_aside_.spawn(set_aside_overruled_copies());
  }
  const bool owes_records = next_file(Kind::records) || !owed.empty();
  for (const SetAsideFile& file : files_) {
    owed.insert(file.range);
  }
  notices_.announce(std::move(owed), owes_records);
  if (handing_in_records_.size() == 0) {
    handing_in_records_.spawn(hand_in_files(Kind::records));
  }
  if (handing_in_traces_.size() == 0) {
    handing_in_traces_.spawn(hand_in_files(Kind::traces));
  }
}

Task<> HandIn::set_aside_overruled_copies() {
  for (const std::set<dht::Range>& copies = dht_.overruled_copies().all(); !copies.empty();) {
    const dht::Range piece = next_piece_of(store_, *copies.begin());
    const bool is_set_aside = co_await set_aside_and_drop(piece);
    review();
    if (is_set_aside) {
      runtime_.log.info(fmt::format("range {}: rebuilt without this peer, whose copy is set aside", piece.text()));
    } else {
      runtime_.log.warn(fmt::format(
          "range {}: rebuilt without this peer, whose copy cannot be handed in until the disk works and has room",
          piece.text()));
      co_await Sleep(runtime_.clock, kPauseForTheDisk);
    }
  }
}

Task<bool> HandIn::set_aside_and_drop(dht::Range piece) {
  // Otherwise a disk that takes files, but no deletion, would get the same ones again and again.
  if (!co_await store_.sync()) {
    co_return false;
  }
  for (const Kind kind : {Kind::records, Kind::traces}) {
    const std::optional<SetAsideFile> file =
        co_await set_aside(&runtime_, &store_, kind, piece, dht_.lineage().digest());
    if (!file) {
      co_return false;
    }
    files_.insert(*file);
    review();
  }
  co_return co_await dht_.drop_overruled(piece);
}

std::optional<SetAsideFile> HandIn::next_file(Kind kind) const {
  const auto found = std::ranges::find(files_, kind, &SetAsideFile::kind);
  return found == files_.end() ? std::nullopt : std::optional(*found);
}

Task<> HandIn::hand_in_files(Kind kind) {
  while (const std::optional<SetAsideFile> file = next_file(kind)) {
    const Opened opened = open_file(runtime_.disk, file->name());
    if (opened.error) {
      runtime_.log.warn("a hand-in has to wait: " + *opened.error);
      co_await Sleep(runtime_.clock, kPauseForTheDisk);
      continue;
    }
    std::optional<std::string> flaw;
    if (const std::shared_ptr<const MappedFile>& mapped = opened.file) {
      Task<std::optional<std::string>> handing_in =
          kind == Kind::records ? hand_in_records(mapped->bytes(), file->number) : hand_in_traces(mapped->bytes());
      flaw = co_await handing_in;
    }
    if (flaw) {
      runtime_.log.warn(fmt::format("{} {}. It stays, and each start hands in what can be read until you delete it",
                                    file->name(), *flaw));
      if (kind == Kind::records) {
        flaws_[file->name()] = *flaw;
        watching_.spawn(forget_flaw_once_deleted(file->name()));
      }
    } else {
      runtime_.disk.remove(file->name());
    }
    files_.erase(*file);
    review();
  }
}

Task<> HandIn::forget_flaw_once_deleted(std::string name) {
  for (bool is_there = true; is_there;) {
    co_await Sleep(runtime_.clock, kRetryPause);
    const Opened opened = open_file(runtime_.disk, name);
    is_there = opened.file || opened.error;
  }
  flaws_.erase(name);
}

Task<std::optional<std::string>> HandIn::hand_in_records(std::string_view file, uint64_t number) {
  ArchiveReader reader(file);
  std::vector<CopiedItem> items;
  while (std::optional<CopiedItem> item = reader.next()) {
    items.push_back(std::move(*item));
  }
  Absorbed total;
  co_await dht::in_turns(runtime_.clock, items.size(), kItemsAtOnce,
                         [&](size_t i) { return absorb(&items[i], &total); });
  if (total.taken + total.undecided + total.refused > 0) {
    runtime_.log.info(fmt::format(
        "handed in at least {} listings and removals that the network lacked. It refused {}, and kept its own in place "
        "of {} that are too old to compare",
        total.taken, total.refused, total.undecided));
  }
  std::erase_if(items, [](const CopiedItem& item) { return item.entries.empty(); });
  if (!items.empty()) {
    const std::string name = fmt::format("not-merged-{:016x}.backup", number);
    if (!co_await runtime_.disk.replace(name, archive_of(items))) {
      co_return "has records that could be neither merged nor saved apart";
    }
    runtime_.log.warn(fmt::format("{} in this peer's folder keeps the records that could not be merged", name));
  }
  co_return reader.flaw() == ArchiveReader::Flaw::none ? std::nullopt : std::optional(reader.describe_flaw());
}

Task<std::optional<std::string>> HandIn::hand_in_traces(std::string_view file) {
  std::optional<dht::Batch> traces = read_traces(file);
  if (!traces) {
    co_return "is damaged";
  }
  // The copy's own records are finished again too, and it is this file that keeps the range mending.
  while (next_file(Kind::records)) {
    co_await Sleep(runtime_.clock, kRetryPause);
  }
  co_await traces_.hand_in(std::move(*traces));
  co_return std::nullopt;
}

Task<> HandIn::absorb(CopiedItem* item, Absorbed* total) {
  for (;;) {
    const Outcome<Absorbed> outcome = co_await restorer_.absorb(*item, runtime_.clock.now() + kTimeToAbsorb);
    if (outcome || outcome.failure().kind != Failure::Kind::busy) {
      *total += outcome ? *outcome : Absorbed{.refused = 1};
      if (outcome && outcome->undecided + outcome->refused == 0) {
        *item = {};
      }
      co_return;
    }
    co_await Sleep(runtime_.clock, runtime_.random.jitter(kRetryPause));
  }
}

}  // namespace mosaic::search
