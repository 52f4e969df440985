#include "dht/replication/difference.h"

#include <algorithm>
#include <deque>
#include <list>

#include "dht/common_wire.h"
#include "dht/entry_wire.h"
#include "dht/replication/piece.h"
#include "dht/replication/stretch.h"
#include "dht/replication/supplier.h"

namespace mosaic::dht {
namespace {

constexpr int kMaxBatchesNamed = 2048;
// Outlines double in length up to this many stretches, which last for two round trips at the repair rate over 150 ms.
constexpr size_t kLongestOutline = 256;
constexpr size_t kFirstOutline = 16;
// Nothing waits for a comparison between serving holders, so it reads in short bursts.
constexpr size_t kOutlineOfAComparison = 4;
constexpr size_t kOwnBytesAtOnce = size_t{512} * 1024;
// What is not yet in the store's files takes over twice its size, so a store that is short of room gets less at a time.
constexpr uint64_t kMostBytesBetweenSyncs = uint64_t{4} << 20;
constexpr uint64_t kSyncsUntilFull = 16;
constexpr Duration kPageTimeout = 4s;
constexpr Duration kWindowKeptFor = 10s;
// Rests are short, and a timer that is late must not lengthen them all.
constexpr Duration kRestMadeUpFor = 10ms;

}  // namespace

// One call of `pull`.
class Difference::Pull {
 public:
  Pull(Difference& owner, Config config, const std::vector<transport::Contact>& sources)
      : owner_(owner), context_(owner.context_), config_(std::move(config)) {
    std::ranges::transform(sources, std::back_inserter(sources_), [](transport::Contact one) { return Source{one}; });
  }

  Task<std::optional<DiskRead>> run(Position* cursor) {
    if (!co_await begin({*cursor, Position::after(config_.range.last())})) {
      co_return std::nullopt;
    }
    while (!pieces_.empty()) {
      *cursor = pieces_.front().stretch.from;
      const Replica* replica = owner_.admitted_in(config_);
      if (replica == nullptr || first_source() == nullptr) {
        co_return std::nullopt;
      }
      co_await step(replica->is_whole() ? kOutlineOfAComparison : kLongestOutline);
    }
    co_return DiskRead{sources_.front().run.value_or(PeerInfo{}), is_intact_};
  }

 private:
  using Pieces = std::list<Piece>;

  struct Source {
    transport::Contact contact;
    // It must be the same throughout, or half of a disk could pass for all of it.
    std::optional<PeerInfo> run = std::nullopt;
    bool has_failed = false;
  };

  Source* first_source() {
    const auto found = std::ranges::find(sources_, false, &Source::has_failed);
    return found == sources_.end() ? nullptr : &*found;
  }

  Source* soonest_free() {
    Source* soonest = first_source();
    if (is_only_moving(owner_.admitted_in(config_)->config(), context_.directory)) {
      return soonest;
    }
    for (Source& source : sources_) {
      soonest = !source.has_failed && window_of(source).free_at() < window_of(*soonest).free_at() ? &source : soonest;
    }
    return soonest;
  }

  PageWindow& window_of(const Source& source) { return owner_.windows_[source.contact.address]; }

  // False if the first source fails.
  Task<bool> begin(Stretch all) {
    Source* source = &sources_.front();
    const auto whole = pieces_.insert(pieces_.end(), {.stretch = std::move(all)});
    if (context_.store.digest(whole->stretch, kOutlinedBytes).next) {
      whole->stretch_bytes = Piece::kCoarsestBytes;
      co_await outline(source, whole, outline_length_);
    } else if (co_await fetch_page(source, &*whole, kMaxPageBytes, nullptr)) {
      // A small range needs no outline.
      pieces_.clear();
    } else {
      to_outline_.push_back(whole);
    }
    co_return !source->has_failed;
  }

  // Begins one more piece, or waits for a reason to try again.
  Task<> step(size_t longest_outline) {
    outline_length_ = std::min(outline_length_, longest_outline);
    while (!to_outline_.empty() && stretches_asked_ + to_fetch_.size() < outline_length_) {
      const Pieces::iterator piece = to_outline_.front();
      to_outline_.pop_front();
      outlining_.spawn(outline(first_source(), piece, std::min<size_t>(outline_length_, piece->most_stretches())));
    }
    Source* source = soonest_free();
    const bool waits = to_fetch_.empty() || owner_.waits_for_disk();
    if (const Time free_at = waits ? Time::max() : window_of(*source).free_at(); free_at > context_.now()) {
      co_await owner_.any_answer(free_at);
      co_return;
    }
    const Pieces::iterator piece = to_fetch_.front();
    to_fetch_.pop_front();
    fetching_.spawn(fetch(source, piece));
    co_await rest();
  }

  Sleep rest() { return {context_.clock(), std::max<Duration>(rest_until_ - context_.now(), 0s)}; }
  void pay_for_reading(size_t bytes) { rest_until_ = std::max(rest_until_, owner_.pay_for_reading(config_, bytes)); }

  Task<Digest> own_digest(Stretch stretch) {
    Digest own{.next = stretch.from};
    while (own.next) {
      Digest more = context_.store.digest({*own.next, stretch.until}, Store::kAnyBytes);
      pay_for_reading(more.bytes_read);
      own.add(std::move(more));
      co_await rest();
    }
    co_return own;
  }

  // Replaces the start of the piece by the parts of it that differ.
  Task<> outline(Source* source, Pieces::iterator piece, size_t stretches) {
    wire::DifferenceRequest request = request_for(piece->stretch, config_.range);
    request.set_stretches(stretches);
    request.set_stretch_bytes(piece->stretch_bytes);
    stretches_asked_ += stretches;
    const std::optional<wire::DifferenceReply> reply = co_await ask(source, std::move(request), nullptr);
    source->has_failed |= !reply || reply->outline().empty();
    std::optional<Position> from = piece->stretch.from;
    Pieces parts;
    for (int place = 0; reply && from && place < reply->outline_size(); ++place) {
      const Digest told = from_wire(reply->outline(place));
      const Stretch outlined{*std::exchange(from, told.next), told.next.value_or(piece->stretch.until)};
      const Digest own = co_await own_digest(outlined);
      if (const std::optional<Piece> part = piece->part(outlined, told, own);
          part && (parts.empty() || !parts.back().absorb(*part))) {
        parts.push_back(*part);
      }
    }
    // The parts come before the rest of the piece, so that the cursor moves and few pieces wait.
    std::vector<Pieces::iterator> unoutlined;
    for (auto part = parts.begin(); part != parts.end(); ++part) {
      part->need == Piece::Need::outline ? unoutlined.push_back(part) : to_fetch_.push_back(part);
    }
    pieces_.splice(piece, parts);
    if (from) {
      piece->stretch.from = *from;
      unoutlined.push_back(piece);
    } else {
      pieces_.erase(piece);
    }
    to_outline_.insert(to_outline_.begin(), unoutlined.begin(), unoutlined.end());
    stretches_asked_ -= stretches;
    outline_length_ = std::min(2 * outline_length_, kLongestOutline);
    owner_.wake_pulls();
  }

  Task<> fetch(Source* source, Pieces::iterator piece) {
    const size_t bytes = window_of(*source).begin(context_.now());
    // The pull may end at any wait.
    const auto end = [owner = &owner_, bytes](PageWindow* used) {
      used->end(bytes);
      owner->wake_pulls();
    };
    const std::unique_ptr<PageWindow, decltype(end)> window(&window_of(*source), end);
    const bool is_latest = piece->need == Piece::Need::latest;
    const bool is_done = co_await (is_latest ? fetch_latest(source, &*piece, bytes, window.get())
                                             : fetch_page(source, &*piece, bytes, window.get()));
    if (!is_done) {
      to_fetch_.push_front(piece);
    } else if (is_latest) {
      piece->need = Piece::Need::outline;
      to_outline_.push_front(piece);
    } else {
      pieces_.erase(piece);
    }
  }

  // True after the last page. The piece stays whole, since these entries prove nothing.
  Task<bool> fetch_latest(Source* source, Piece* piece, size_t bytes, PageWindow* window) {
    Piece::Latest& latest = piece->latest.value();
    wire::DifferenceRequest request = request_for({latest.from, piece->stretch.until}, config_.range);
    request.set_latest_share(latest.share);
    request.set_page_bytes(bytes);
    const std::optional<wire::DifferenceReply> reply = co_await ask(source, std::move(request), window);
    if (reply && reply->has_resume()) {
      latest.from = from_wire(reply->resume());
    }
    co_return reply && !reply->has_resume();
  }

  // True if nothing is left of the piece.
  Task<bool> fetch_page(Source* source, Piece* piece, size_t bytes, PageWindow* window) {
    const bool only_deletions = piece->need == Piece::Need::deletions;
    Summary own = summarize(context_.store, piece->stretch, only_deletions, kOwnBytesAtOnce);
    pay_for_reading(own.bytes);
    wire::DifferenceRequest request =
        request_for({piece->stretch.from, own.next.value_or(piece->stretch.until)}, config_.range);
    request.set_only_deletions(only_deletions);
    request.set_page_bytes(bytes);
    request.set_hashes(std::move(own.hashes));
    const std::optional<wire::DifferenceReply> reply = co_await ask(source, std::move(request), window);
    if (!reply) {
      co_return false;
    }
    const std::optional<Position> next = reply->has_resume() ? from_wire(reply->resume()) : own.next;
    piece->stretch.from = next.value_or(piece->stretch.from);
    co_return !next;
  }

  // Stores the reply's entries. Nothing, and the source is asked no more, if that or anything else fails.
  Task<std::optional<wire::DifferenceReply>> ask(Source* source, wire::DifferenceRequest request, PageWindow* window) {
    *request.mutable_at() = range_epoch(config_);
    const std::optional<size_t> place = config_.place_of(source->contact.incarnation);
    request.set_history_since(place && config_.members[*place].role == Role::serving ? 0 : config_.history_since);
    const Time asked_at = context_.now();
    // The source holds its answer back until the pages before it fit within its repair rate, which is likely ours.
    const Duration timeout = kPageTimeout + (Duration(1s) * window_of(*source).under_way() * kCostOfMoving /
                                             context_.options.repair_bytes_per_second);
    auto reply =
        co_await context_.rpc.ask<wire::DifferenceReply>(source->contact, method::kDifference, request, timeout);
    if (reply) {
      if (window != nullptr) {
        window->measure(request.page_bytes(), context_.now() - asked_at, context_.rpc.queue_delay());
      }
      owner_.unsynced_bytes_ += reply->entries().size();
      is_intact_ &= reply->intact();
      source->run = source->run.value_or(from_wire(reply->source()));
      if (owner_.take(config_, source->contact, reply->verdict(), reply->entries()) &&
          source->run == from_wire(reply->source())) {
        co_return reply;
      }
    }
    source->has_failed = true;
    co_return std::nullopt;
  }

  Difference& owner_;
  Context& context_;
  const Config config_;
  std::vector<Source> sources_;
  // All that remains to be done, in order.
  Pieces pieces_;
  // Those for which no request is under way.
  std::deque<Pieces::iterator> to_outline_;
  std::deque<Pieces::iterator> to_fetch_;
  // In the outlines that are under way.
  size_t stretches_asked_ = 0;
  size_t outline_length_ = kFirstOutline;
  bool is_intact_ = true;
  Time rest_until_{};
  TaskScope outlining_;
  TaskScope fetching_;
};

Task<std::optional<DiskRead>> Difference::pull(Config config, std::vector<transport::Contact> from, Position* cursor) {
  std::erase_if(windows_,
                [this](const auto& one) { return one.second.is_idle_since(context_.now() - kWindowKeptFor); });
  Position start;
  Position& at = cursor != nullptr ? *cursor : start;
  at.key = std::max(at.key, config.range.first);
  Pull pull(*this, std::move(config), from);
  co_return co_await pull.run(&at);
}

Task<std::optional<wire::RecentReply>> Difference::pull_recent(Config config, transport::Contact from, Epoch since) {
  wire::RecentRequest request;
  *request.mutable_at() = range_epoch(config);
  request.set_since(since);
  for (const RecentWrites::Write& write : replicas_.containing(config.range.first)->recent_writes().all()) {
    if (write.epoch >= since && write.epoch < config.epoch && request.held_size() < kMaxBatchesNamed) {
      request.add_held(write.hash());
    }
  }
  std::ranges::sort(*request.mutable_held());
  while (auto reply = co_await context_.rpc.ask<wire::RecentReply>(from, method::kRecent, request, kPageTimeout)) {
    if (!take(config, from, reply->verdict(), reply->entries())) {
      break;
    }
    // A source that has restarted, or has forgotten a batch since the first page, says on the last that it lacks some.
    if (reply->resume() == 0) {
      co_return reply;
    }
    request.set_from(reply->resume());
  }
  co_return std::nullopt;
}

Replica* Difference::admitted_in(const Config& config) {
  const std::optional<size_t> place = config.place_of(context_.self.incarnation);
  if (!place || !config.members[*place].holds()) {
    // A recovery that had not heard of the copy would leave it out, and it would pass for one of another past.
    return context_.now() < context_.mustered_until ? nullptr : replicas_.at(config);
  }
  const Epoch admitted = config.members[*place].admitted;
  Replica* replica = replicas_.containing(config.range.first);
  return replica->config().range == config.range && replica->holds() && replica->me()->admitted == admitted ? replica
                                                                                                            : nullptr;
}

bool Difference::take(const Config& config, transport::Contact from, wire::Verdict verdict, std::string_view entries) {
  Replica* replica = admitted_in(config);
  if (replica == nullptr) {
    return false;
  }
  if (verdict == wire::BEHIND && !replica->outdated()) {
    replicas_.teach(from, *replica);
  }
  bytes_received_ += entries.size();
  const std::optional<Batch> batch = batch_from_wire(entries);
  return verdict == wire::GRANTED && batch && replicas_.store(*replica, *batch);
}

Time Difference::pay_for_reading(const Config& config, size_t bytes) {
  const Time now = context_.now();
  const Replica* replica = admitted_in(config);
  if (replica == nullptr || bytes == 0 ||
      (!replica->is_whole() && replica->config().count(Role::serving) < kMinCopies)) {
    return now;
  }
  const size_t cost = bytes * (replica->is_whole() ? kCostOfMoving : 1);
  read_until_ =
      std::max(read_until_, now - kRestMadeUpFor) + (Duration(1s) * cost / context_.options.repair_bytes_per_second);
  return read_until_;
}

bool Difference::waits_for_disk() {
  if (unsynced_bytes_ <= std::min(kMostBytesBetweenSyncs, context_.store.bytes_until_full() / kSyncsUntilFull)) {
    return false;
  }
  if (syncing_.size() > 0) {
    return true;
  }
  unsynced_bytes_ = 0;
  syncing_.spawn(sync());
  return false;
}

Task<> Difference::sync() {
  co_await context_.store.sync();
  wake_pulls();
}

Task<> Difference::any_answer(Time until) {
  const Promise<> woken = sleepers_.emplace_back(context_.clock());
  Timer timer(context_.clock());
  if (until != Time::max()) {
    timer.set(until, [woken] { woken.set(); });
  }
  co_await woken.future();
}

void Difference::wake_pulls() {
  std::ranges::for_each(std::exchange(sleepers_, {}), [](const Promise<>& sleeper) { sleeper.set(); });
}

}  // namespace mosaic::dht
