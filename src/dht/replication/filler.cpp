#include "dht/replication/filler.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

constexpr Duration kFirstRetryPause = 100ms;
constexpr Duration kLongestRetryPause = 2s;
// The first try fails harmlessly if a holder has yet to hear of the epoch.
constexpr int kTriesForAllDisks = 2;
constexpr Duration kEvenOutAfter = 1s;
constexpr Duration kRoutineComparison = 6h;
// A first holder that dies leaves writes half passed on. The wait lets its replacement fill first.
constexpr Duration kComparisonAfterCrash = 30s;

}  // namespace

Filler::Filler(Context& context, Replicas& replicas, std::function<void()> on_filled)
    : context_(context),
      replicas_(replicas),
      on_filled_(std::move(on_filled)),
      supplier_(context, replicas),
      difference_(context, replicas) {}

void Filler::epoch_changed(Replica& replica, const std::optional<Config>& earlier) {
  const Range range = replica.config().range;
  if (replica.is_newly_admitted()) {
    tasks_.spawn(fill(range, replica.me()->admitted));
  }
  if (!replica.is_whole()) {
    lost_first_holders_.erase(range.first);
    return;
  }
  const Config& config = replica.config();
  const Member* former = earlier ? earlier->first_holder() : nullptr;
  if (former != nullptr && !former->retiring && former->peer != config.first_holder()->peer) {
    // One that has only made way still has all that it passed on.
    if (std::ranges::count(config.peers(Role::serving), former->peer) == 0) {
      tasks_.spawn(even_out(config, config.peers(Role::serving)));
    }
    lost_first_holders_.emplace(range.first, former->peer);
  }
  std::erase_if(lost_first_holders_, [&](const auto& lost) {
    if (lost.first != range.first) {
      return false;
    }
    const std::optional<size_t> place = config.seat_of(lost.second);
    // It deletes its copy once it has been replaced.
    if (!place || !config.members[*place].holds()) {
      return config.count(Role::serving) >= kHolders;
    }
    // Only the same run remembers those writes.
    if (config.members[*place].peer == lost.second) {
      tasks_.spawn(even_out(config, {lost.second}));
    } else if (config.members[*place].role == Role::serving) {
      compare_soon(range);
    } else {
      return false;
    }
    return true;
  });
}

Task<> Filler::even_out(Config config, std::vector<PeerInfo> holders) {
  // By then the others have heard of the epoch.
  co_await Sleep(context_.clock(), context_.runtime.random.jitter(kEvenOutAfter));
  std::erase(holders, context_.self);
  bool is_even = !replicas_.containing(config.range.first)->recent_writes().overflowed();
  for (const PeerInfo& holder : holders) {
    const std::optional<wire::RecentReply> recent = co_await difference_.pull_recent(config, holder.contact(), 0);
    is_even &= recent && !recent->uneven();
  }
  if (!is_even) {
    compare_soon(config.range);
  }
}

Task<bool> Filler::catch_up(Config config, Epoch whole_through) {
  for (const PeerInfo& holder : config.peers(Role::serving)) {
    const std::optional<wire::RecentReply> recent =
        co_await difference_.pull_recent(config, holder.contact(), whole_through);
    if (recent && recent->complete()) {
      co_return true;
    }
  }
  co_return false;
}

void Filler::compare_soon(Range range) {
  for (auto& [first, replica] : replicas_.all()) {
    if (replica.is_whole() && replica.config().range.overlaps(range)) {
      replica.plan_comparison(context_.now() + context_.runtime.random.jitter(kComparisonAfterCrash));
    }
  }
}

Replica* Filler::filling(Range range, Epoch admitted) {
  Replica* replica = replicas_.containing(range.first);
  const bool goes_on = replica->config().range == range && !replica->outdated() && replica->holds() &&
                       replica->me()->role == Role::filling && replica->me()->admitted == admitted &&
                       !replica->damaged();
  return goes_on ? replica : nullptr;
}

std::vector<transport::Contact> Filler::sources_of(const Config& config) {
  std::vector<transport::Contact> sources;
  std::ranges::transform(config.peers(Role::serving), std::back_inserter(sources), &PeerInfo::contact);
  std::ranges::shuffle(sources, context_.runtime.random);
  std::ranges::partition(sources, [this](transport::Contact one) { return !context_.rpc.is_silent(one.address); });
  return sources;
}

Task<> Filler::fill(Range range, Epoch admitted) {
  // The caller is in the middle of adopting the epoch.
  co_await Sleep(context_.clock(), 0s);
  bool may_catch_up = true;
  Duration pause = kFirstRetryPause;
  Position cursor;
  std::vector<DiskRead> disks_read;
  Epoch disks_read_in = 0;
  int tries = 0;
  while (const Replica* replica = filling(range, admitted)) {
    const bool awaits_returner = replica->me()->stands_in && replica->config().count(Role::serving) > 1 &&
                                 context_.now() < replica->known_since(*replica->place()) +
                                                      context_.neighbours.scaled(kStandInWaits) +
                                                      context_.neighbours.excuse();
    if (replica->is_leftover() || awaits_returner) {
      co_await Sleep(context_.clock(), kFirstRetryPause);
      continue;
    }
    const Config config = replica->config();
    const bool has_source = config.first_holder() != nullptr;
    bool complete = false;
    if (std::exchange(may_catch_up, false) && replica->whole_through() && has_source) {
      complete = co_await catch_up(config, *replica->whole_through());
    } else if (!has_source) {
      if (std::exchange(disks_read_in, config.epoch) != config.epoch) {
        disks_read.clear();
      }
      complete = co_await read_history(config, disks_read, ++tries > kTriesForAllDisks);
    } else {
      complete = (co_await difference_.pull(config, sources_of(config), &cursor)).has_value();
    }
    if (complete && co_await context_.store.sync()) {
      if (Replica* filled = filling(range, admitted)) {
        filled->note_filled();
        on_filled_();
      }
      break;
    }
    co_await Sleep(context_.clock(), context_.runtime.random.jitter(pause));
    pause = std::min(pause * 3 / 2, kLongestRetryPause);
  }
}

Task<bool> Filler::read_history(Config config, std::vector<DiskRead>& read, bool makes_do) {
  std::vector<PeerInfo> listed;
  for (const DiskSet& set : config.history) {
    std::ranges::copy(set, std::back_inserter(listed));
  }
  if (read.empty()) {
    read.push_back({context_.self, replicas_.containing(config.range.first)->intact()});
  }
  // Holders have just shown that they are there, so all of them are read, for slack. The others may well be dead, and
  // are tried only if that was not enough.
  for (const bool holders : {true, false}) {
    std::vector<Task<std::optional<DiskRead>>> pulls;
    for (const transport::Contact& contact : replicas_.contacts(listed)) {
      const bool is_holder = std::ranges::any_of(config.members, [&](const Member& member) {
        return member.holds() && member.peer.address == contact.address;
      });
      if (is_holder == holders &&
          std::ranges::none_of(read, [&](const DiskRead& disk) { return disk.peer.address == contact.address; })) {
        pulls.push_back(difference_.pull(config, {contact}));
      }
    }
    const size_t wanted = read.size() + pulls.size();
    for (const std::optional<DiskRead>& disk : co_await when_all(context_.clock(), std::move(pulls))) {
      if (disk) {
        read.push_back(*disk);
      }
    }
    if (holders && read.size() < wanted) {
      if (!makes_do) {
        co_return false;
      }
      replicas_.containing(config.range.first)->plan_comparison(context_.now() + kComparisonAfterCrash);
    }
    if (config.is_recovered_by(read)) {
      co_return true;
    }
  }
  co_return false;
}

Task<bool> Filler::copy_from(Config config, transport::Contact holder) {
  co_return co_await difference_.pull(std::move(config), std::vector(1, holder)) && co_await context_.store.sync();
}

void Filler::tick() {
  const Time now = context_.now();
  for (auto& [first, replica] : replicas_.all()) {
    if (!replica.is_whole() || replica.outdated()) {
      continue;
    }
    const std::optional<Time> due = replica.compare_at();
    const Config& config = replica.config();
    const auto is_awaited = [&](const Member& member) {
      return member.role == Role::filling && !context_.fills_as_last_elsewhere(config, member);
    };
    const bool is_due = due && *due <= now && !comparing_ && std::ranges::none_of(config.members, is_awaited);
    if (is_due || !due) {
      replica.plan_comparison(now + context_.runtime.random.jitter(kRoutineComparison));
    }
    if (is_due) {
      tasks_.spawn(compare_with_holders(replica.config()));
    }
  }
}

Task<> Filler::compare_with_holders(Config config) {
  comparing_ = true;
  for (const PeerInfo& holder : config.peers(Role::serving)) {
    if (holder != context_.self && !co_await difference_.pull(config, std::vector(1, holder.contact()))) {
      compare_soon(config.range);
    }
  }
  comparing_ = false;
}

}  // namespace mosaic::dht
