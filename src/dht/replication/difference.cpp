#include "dht/replication/difference.h"

#include <algorithm>
#include <deque>

#include "dht/common_wire.h"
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
// How far a pull goes on beyond a page that is overdue.
constexpr size_t kMostBegun = 2048;
constexpr size_t kOwnBytesAtOnce = size_t{512} * 1024;
constexpr size_t kBytesBetweenSyncs = size_t{4} << 20;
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

  Task<std::optional<DiskRead>> run(wire::Position* cursor) {
    // A small range needs no outline.
    Piece whole{{config_.range, *cursor}};
    if (!co_await fetch_page(&sources_.front(), &whole, read(whole), kMaxPageBytes, nullptr)) {
      co_return std::nullopt;
    }
    *cursor = whole.stretch.from;
    unoutlined_ = whole.is_done ? std::nullopt : std::optional(*cursor);
    while (unoutlined_ || !pieces_.empty()) {
      const Replica* replica = owner_.admitted_in(config_);
      if (replica == nullptr || first_source() == nullptr) {
        co_return std::nullopt;
      }
      co_await step(replica->is_whole() ? kOutlineOfAComparison : kLongestOutline);
      for (; !pieces_.empty() && pieces_.front().is_done; pieces_.pop_front()) {
        *cursor = pieces_.front().stretch.until.value_or(*cursor);
      }
    }
    co_return DiskRead{sources_.front().run.value_or(PeerInfo{}), is_intact_};
  }

 private:
  struct Source {
    transport::Contact contact;
    // It must be the same throughout, or half of a disk could pass for all of it.
    std::optional<PeerInfo> run = std::nullopt;
    bool has_failed = false;
  };
  struct Piece {
    // What is left of it.
    Stretch stretch;
    // Of a source's entries in all of it.
    std::optional<uint64_t> digest = std::nullopt;
    bool is_done = false;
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

  // Begins one more piece, or waits for a reason to try again.
  Task<> step(size_t longest_outline) {
    outline_length_ = std::min(outline_length_, longest_outline);
    if (unoutlined_ && outlining_.size() == 0 && waiting_.size() <= outline_length_ && pieces_.size() < kMostBegun) {
      outlining_.spawn(outline(first_source(), *unoutlined_));
    }
    Source* source = soonest_free();
    if (const Time free_at = waiting_.empty() ? Time::max() : window_of(*source).free_at(); free_at > context_.now()) {
      co_await owner_.any_answer(free_at);
      co_return;
    }
    Piece* piece = waiting_.front();
    waiting_.pop_front();
    Summary own = read(*piece);
    piece->is_done = !own.next && own.digest == piece->digest;
    if (!piece->is_done) {
      fetching_.spawn(fetch(source, piece, std::move(own)));
    }
    co_await Sleep(context_.clock(), std::max<Duration>(rest_until_ - context_.now(), 0s));
    // Syncing as we go keeps the store's memory, and the next writer's sync, small.
    if (unsynced_bytes_ >= kBytesBetweenSyncs) {
      unsynced_bytes_ = 0;
      if (syncing_) {
        co_await *syncing_;
      }
      syncing_.emplace(context_.store.sync());
    }
  }

  Summary read(const Piece& piece) {
    Summary own = summarize(context_.store, piece.stretch, kOwnBytesAtOnce);
    rest_until_ = owner_.pay_for_reading(config_, own.bytes);
    return own;
  }

  Task<> outline(Source* source, wire::Position from) {
    wire::DifferenceRequest request;
    *request.mutable_from() = from;
    request.set_stretches(outline_length_);
    const std::optional<wire::DifferenceReply> reply = co_await ask(source, std::move(request), nullptr);
    source->has_failed |= !reply || reply->outline().empty();
    for (int place = 0; reply && place < reply->outline_size(); ++place) {
      const wire::DifferenceReply::Stretch& told = reply->outline(place);
      unoutlined_ = told.has_until() ? std::optional(told.until()) : std::nullopt;
      pieces_.push_back({{config_.range, std::exchange(from, told.until()), unoutlined_}, told.digest()});
      waiting_.push_back(&pieces_.back());
    }
    outline_length_ *= 2;
    owner_.wake_pulls();
  }

  Task<> fetch(Source* source, Piece* piece, Summary own) {
    const size_t bytes = window_of(*source).begin(context_.now());
    // The pull may end at any wait.
    const auto end = [owner = &owner_, bytes](PageWindow* used) {
      used->end(bytes);
      owner->wake_pulls();
    };
    const std::unique_ptr<PageWindow, decltype(end)> window(&window_of(*source), end);
    piece->digest.reset();
    co_await fetch_page(source, piece, std::move(own), bytes, window.get());
    if (!piece->is_done) {
      waiting_.push_front(piece);
    }
  }

  Task<bool> fetch_page(Source* source, Piece* piece, Summary own, size_t bytes, PageWindow* window) {
    wire::DifferenceRequest request;
    *request.mutable_from() = piece->stretch.from;
    if (const std::optional<wire::Position>& until = own.next ? own.next : piece->stretch.until) {
      *request.mutable_until() = *until;
    }
    request.set_page_bytes(bytes);
    request.set_hashes(std::move(own.hashes));
    const std::optional<wire::DifferenceReply> reply = co_await ask(source, std::move(request), window);
    if (!reply) {
      co_return false;
    }
    const std::optional<wire::Position> rest = reply->has_resume() ? reply->resume() : own.next;
    piece->stretch.from = rest.value_or(piece->stretch.from);
    piece->is_done = !rest;
    co_return true;
  }

  // Stores the reply's entries. Nothing, and the source is asked no more, if that or anything else fails.
  Task<std::optional<wire::DifferenceReply>> ask(Source* source, wire::DifferenceRequest request, PageWindow* window) {
    *request.mutable_at() = range_epoch(config_);
    const std::optional<size_t> place = config_.place_of(source->contact.incarnation);
    request.set_history_since(place && config_.members[*place].role == Role::serving ? 0 : config_.history_since);
    const Time asked_at = context_.now();
    auto reply =
        co_await context_.rpc.ask<wire::DifferenceReply>(source->contact, method::kDifference, request, kPageTimeout);
    if (reply) {
      if (window != nullptr) {
        window->measure(request.page_bytes(), context_.now() - asked_at, context_.rpc.queue_delay());
      }
      unsynced_bytes_ += reply->entries().size();
      is_intact_ &= reply->intact();
      source->run = source->run.value_or(from_wire(reply->source()));
      if (owner_.take(config_, source->contact, reply->verdict(), std::move(*reply->mutable_entries())) &&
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
  // In order, from the first that is not done. The rest of the range has yet to be outlined.
  std::deque<Piece> pieces_;
  std::optional<wire::Position> unoutlined_;
  // The pieces that are neither done nor being fetched.
  std::deque<Piece*> waiting_;
  size_t outline_length_ = kFirstOutline;
  bool is_intact_ = true;
  Time rest_until_{};
  size_t unsynced_bytes_ = 0;
  std::optional<Future<bool>> syncing_;
  TaskScope outlining_;
  TaskScope fetching_;
};

Task<std::optional<DiskRead>> Difference::pull(Config config, std::vector<transport::Contact> from,
                                               wire::Position* cursor) {
  std::erase_if(windows_,
                [this](const auto& one) { return one.second.is_idle_since(context_.now() - kWindowKeptFor); });
  wire::Position start;
  wire::Position& at = cursor != nullptr ? *cursor : start;
  at.set_key(std::max(at.key(), static_cast<uint64_t>(config.range.first)));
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
    if (!take(config, from, reply->verdict(), std::move(*reply->mutable_entries()))) {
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

bool Difference::take(const Config& config, transport::Contact from, wire::Verdict verdict, std::string entries) {
  Replica* replica = admitted_in(config);
  if (replica == nullptr) {
    return false;
  }
  if (verdict == wire::BEHIND && !replica->outdated()) {
    replicas_.teach(from, *replica);
  }
  bytes_received_ += entries.size();
  const std::optional<Batch> batch = Batch::parse(std::move(entries));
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
