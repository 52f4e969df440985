#include "dht/replication/cross_checks.h"

#include <algorithm>

#include "dht/digest.h"
#include "dht/entry_wire.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

// Longer than any write takes to reach all holders. It costs a peer a tenth of a datagram a second.
constexpr Duration kPause = 20s;
constexpr Duration kTimeout = 3s;
constexpr Duration kTimeToCatchUp = 3min;
constexpr size_t kEntriesInASample = 16;
constexpr size_t kBytesInASample = size_t{32} * 1024;
constexpr size_t kSamplesAfterAFailure = 32;
constexpr size_t kMostFailuresKept = 1024;

// In place of a hash: the holder does not serve the key, or has a later version.
constexpr uint64_t kCannotSay = 0;
constexpr uint64_t kMissing = 1;

}  // namespace

CrossChecks::CrossChecks(Context& context, Replicas& replicas, std::function<void(Range)> on_gap)
    : context_(context), replicas_(replicas), on_gap_(std::move(on_gap)) {
  context_.rpc.serve(method::kCrossCheck, [this](const transport::Request& request) {
    if (const std::optional<Batch> entries = batch_from_wire(request.body)) {
      const Hashes hashes = hashes_of(*entries);
      if (std::ranges::count(hashes, kMissing) > 0 && context_.now() >= next_gap_at_) {
        next_gap_at_ = context_.now() + (kTimeToCatchUp / 3);
        on_gap_(Range::around((*entries->begin()).key, Range::kMaxDepth));
      }
      request.reply(std::string(bytes_of_all(std::span(hashes))));
    }
  });
  tasks_.spawn(keep_checking());
}

CrossChecks::Hashes CrossChecks::hashes_of(const Batch& entries) {
  Hashes hashes;
  for (const Entry& asked : entries) {
    if (hashes.size() == kEntriesInASample) {
      break;
    }
    uint64_t hash = kMissing;
    context_.store.scan(asked.key, asked.name, asked.key, [&](const Entry& stored) {
      if (stored.name == asked.name && stored.version >= asked.version) {
        hash = stored.version == asked.version ? hash64(stored.value) : kCannotSay;
      }
      return false;
    });
    // The scan may have met damage, which is mended otherwise.
    hashes.push_back(replicas_.can_answer(asked.key) ? hash : kCannotSay);
  }
  return hashes;
}

std::vector<PeerInfo> CrossChecks::other_holders(Range range) const {
  std::vector<PeerInfo> holders = replicas_.containing(range.first)->config().peers(Role::serving);
  std::erase(holders, context_.self);
  return holders;
}

CrossChecks::Sample CrossChecks::draw(std::optional<PeerInfo> other) {
  std::vector<Range> ranges;
  for (const auto& [first, replica] : replicas_.all()) {
    const Range range = replica.config().range;
    if (replicas_.can_answer(first) && context_.store.bytes_in(range) > 0 &&
        (!other || other == context_.self || std::ranges::count(other_holders(range), *other) > 0)) {
      ranges.push_back(range);
    }
  }
  if (ranges.empty()) {
    return {};
  }
  Sample sample{ranges[random_() % ranges.size()], {}};
  const auto first = static_cast<uint64_t>(sample.range.first);
  // One key can have most of a range's entries, so the name is drawn too.
  Position from{Key{first | (random_() & (static_cast<uint64_t>(sample.range.last()) - first))}, {}};
  const auto draw_name = [&](const Entry& entry) {
    from = {entry.key, std::string(entry.name.substr(0, 1)).append(bytes_of(random_()))};
    return false;
  };
  context_.store.scan(from.key, {}, sample.range.last(), draw_name);
  size_t count = 0;
  size_t bytes = 0;
  const auto take = [&](const Entry& entry) {
    // Deletions are forgotten at different times.
    if (!entry.value.empty()) {
      sample.entries.add({entry.key, entry.name, entry.version, {}});
    }
    bytes += entry.value.size();
    return ++count < kEntriesInASample && bytes < kBytesInASample;
  };
  context_.store.scan(from.key, from.name, sample.range.last(), take);
  if (count == 0) {
    context_.store.scan(sample.range.first, {}, sample.range.last(), take);
  }
  return sample;
}

void CrossChecks::plan(std::optional<PeerInfo> suspect) {
  Sample sample = draw(suspect);
  const std::vector<PeerInfo> others = sample.entries.empty() ? std::vector<PeerInfo>() : other_holders(sample.range);
  if (!others.empty()) {
    const PeerInfo other = suspect && suspect != context_.self ? *suspect : others[random_() % others.size()];
    planned_.emplace(context_.now() + kPause, Check{std::move(sample), other, suspect.has_value()});
  }
}

Task<> CrossChecks::keep_checking() {
  while (true) {
    plan(std::nullopt);
    co_await Sleep(context_.clock(), kPause, kSlackOfChores);
    while (!planned_.empty() && planned_.begin()->first <= context_.now()) {
      const Check due = std::move(planned_.extract(planned_.begin()).mapped());
      const std::optional<PeerInfo> failed = context_.rpc.is_congested() ? std::nullopt : co_await carry_out(due);
      if (failed) {
        context_.directory.false_words().note(failed->address, "has given data that the other holders contradict");
      }
      for (size_t count = 0; failed && !due.follows_up && count < kSamplesAfterAFailure; ++count) {
        plan(failed);
      }
    }
  }
}

Task<std::optional<PeerInfo>> CrossChecks::carry_out(Check check) {
  const Sample& sample = check.sample;
  const PeerInfo& other = check.other;
  const std::optional<Hashes> theirs = co_await ask(other, sample.entries);
  const Hashes own = hashes_of(sample.entries);
  const auto differs = [&](size_t i) {
    return own[i] > kMissing && (*theirs)[i] != kCannotSay && (*theirs)[i] != own[i];
  };
  size_t place = 0;
  Batch disputed;
  uint64_t id = 0;
  for (auto entry = sample.entries.begin(); theirs && entry != Batch::end(); ++entry, ++place) {
    id = entry_hash((*entry).key, (*entry).name, (*entry).version);
    if (differs(place) && !failed_.contains(id)) {
      disputed.add(*entry);
      break;
    }
  }
  if (disputed.empty()) {
    co_return std::nullopt;
  }
  // A write that was never saved may have reached all but one.
  if ((*theirs)[place] == kMissing && !std::exchange(check.is_second_look, true)) {
    check.sample.entries = std::move(disputed);
    planned_.emplace(context_.now() + kTimeToCatchUp, std::move(check));
    co_return std::nullopt;
  }
  // One of the others may be the one that is wrong, so it takes two.
  int for_own = 0;
  int for_theirs = 0;
  std::vector<PeerInfo> judges = other_holders(sample.range);
  std::erase(judges, other);
  for (const PeerInfo& judge : std::span(judges).first(std::min(judges.size(), kHolders - 2))) {
    const uint64_t hash = (co_await ask(judge, disputed)).value_or(Hashes{kCannotSay}).front();
    for_own += hash == own[place] ? 1 : 0;
    for_theirs += hash == (*theirs)[place] ? 1 : 0;
  }
  // An entry that this holder alone has is a write that was never saved.
  if (for_own < 2 && (for_theirs < 2 || (*theirs)[place] == kMissing)) {
    co_return std::nullopt;
  }
  if (failed_.size() == kMostFailuresKept) {
    failed_.clear();
  }
  failed_.insert(id);
  co_return for_own == 2 ? other : context_.self;
}

Task<std::optional<CrossChecks::Hashes>> CrossChecks::ask(PeerInfo holder, Batch entries) {
  const std::optional<transport::Reply> reply = co_await context_.rpc.call(
      holder.contact(), method::kCrossCheck, to_wire(entries), {.timeout = kTimeout, .resend = false});
  if (!reply || reply->from != holder.incarnation) {
    co_return std::nullopt;
  }
  Hashes hashes;
  ByteReader reader(reply->body);
  for (auto entry = entries.begin(); entry != Batch::end(); ++entry) {
    hashes.push_back(reader.read<uint64_t>());
  }
  co_return hashes;
}

}  // namespace mosaic::dht
