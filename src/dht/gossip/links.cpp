#include "dht/gossip/links.h"

#include "dht/config.h"

namespace mosaic::dht {
namespace {

using transport::Contact;
using Purpose = Link::Purpose;

constexpr size_t kKeptLinks = 2;
constexpr size_t kMaxFollowedLinks = 8;
constexpr size_t kMaxFollowedMates = 6;
constexpr size_t kMaxUnansweredLinks = 8;
constexpr size_t kLeastMatesToShare = 4;
constexpr Duration kFollowFor = 3 * kKeepAlive;

constexpr int kFailuresToGiveUp = 3;
constexpr size_t kMostSilentAtOnce = 2;
constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLastRetry = 2s;
// A peer that lacks a parent first tries its proper one, then any mate, and then strangers too.
constexpr int kAttemptsAtProperParent = 3;
constexpr int kAttemptsAtMates = 8;

constexpr Period kRotation{500ms, 10s, 300s};
// Comparing is dear while tables differ widely, so no link is replaced soon after one was behind with its news.
constexpr Duration kFloodLasts = 10s;
// Peers that start together can form islands, so long shots begin at this pace and then slow down.
constexpr Duration kFirstLongShot = 200ms;
constexpr Period kLongShot{50ms, 2s, 60s};
// A peer with a parent can leave most of them to its gateway.
constexpr int kLongShotsOfAGateway = 8;
// Until its own directory shows it, a newcomer takes its partners' word for the size of the network.
constexpr Duration kNewcomerFor = 1min;

}  // namespace

Links::Links(Runtime& runtime, Partners& partners, Address self, bool client_only)
    : runtime_(runtime),
      partners_(partners),
      self_(self),
      client_only_(client_only),
      started_(now()),
      next_rotation_(now() + runtime.random.jitter(kRotation.least)),
      long_shot_gap_(kFirstLongShot),
      next_long_shot_(now() + runtime.random.jitter(long_shot_gap_)) {}

size_t Links::network_size() const {
  return std::max(partners_.network_size(), now() < started_ + kNewcomerFor ? size_by_hearsay_ : 0);
}

bool Links::is_large() const { return network_size() >= kLeastPeersForTeams; }
bool Links::shares_machine() const { return goes_by_machine() && partners_.mate_count() >= kLeastMatesToShare; }

template <typename Test>
size_t Links::count(Test test) const {
  return std::ranges::count_if(links_, [&](const auto& entry) { return test(entry.second); });
}

template <typename Test>
void Links::release_oldest_beyond(size_t most, Test test) {
  const auto age = [&](const auto& entry) { return test(entry.second) ? entry.second.kept_since : Time::max(); };
  while (count(test) > most) {
    std::ranges::min_element(links_, {}, age)->second.kept_since.reset();
  }
}

// In a large network one late reply is no reason for a new link, whose pulls would add to the load.
bool Links::is_kept(const Link& link) const {
  return link.kept_since && link.answered && link.failures <= (is_large() ? 1 : 0);
}

// Whether it is the kind of link that this peer should keep up. Others are stopgaps.
bool Links::fits(const Link& link) const {
  return !goes_by_machine() || (wants_parent_ ? ranks_before(link) : !link.is_mate && !link.has_parent);
}

bool Links::is_on_errand(const Link& link) const {
  return link.purpose == Purpose::long_shot && (now() < link.made + kFollowFor || link.gaps.any() || link.is_pulled);
}

// Those that it knows of and could keep a link to.
size_t Links::other_peers() const {
  const bool is_gateway = goes_by_machine() && !wants_parent_;
  const size_t listed = is_gateway ? partners_.machine_count() : partners_.network_size();
  return listed - (client_only_ || listed == 0 ? 0 : 1);
}

size_t Links::links_wanted() const {
  // A whole network may be on one machine.
  const size_t least = goes_by_machine() && partners_.network_size() >= kLeastPeersForTeams ? 0 : 1;
  return wants_parent_ ? 1 : std::clamp(other_peers(), least, kKeptLinks);
}

Time Links::review() {
  std::erase_if(links_,
                [&](const auto& entry) { return !entry.second.kept_since && entry.second.followed_until <= now(); });
  // A parent that answers stays, whatever the directory says of it.
  has_parent_ = goes_by_machine() && count([this](const Link& link) { return is_parent(link); }) > 0;
  wants_parent_ = has_parent_ || (goes_by_machine() && !partners_.is_gateway());
  const auto is_proper = [this](const Link& link) { return is_kept(link) && fits(link); };
  const auto is_stopgap = [this](const Link& link) { return is_kept(link) && !fits(link) && !is_on_errand(link); };
  const bool lacking = count(is_proper) < links_wanted();
  release_oldest_beyond(links_wanted(), is_proper);
  // A mate that ranks later may well have all its news from here.
  release_oldest_beyond(0, [&](const Link& link) { return is_stopgap(link) && link.is_mate; });
  release_oldest_beyond(lacking ? kKeptLinks : 0, is_stopgap);
  if (!lacking) {
    attempts_ = 0;
  } else if (next_attempt_ <= now()) {
    keep(next_candidate(count(is_stopgap) >= kKeptLinks), Purpose::news);
    ++attempts_;
    next_attempt_ = now() + runtime_.random.jitter(std::min(kLastRetry, kFirstRetry * (1 + (attempts_ / 4))));
  }
  if (next_rotation_ <= now()) {
    rotate();
    next_rotation_ = now() + runtime_.random.jitter(kRotation.at(network_size()));
  }
  if (next_long_shot_ <= now()) {
    keep(partners_.long_shot(), Purpose::long_shot);
    const Duration usual = kLongShot.at(network_size());
    long_shot_gap_ = has_parent_ ? usual * kLongShotsOfAGateway : std::min(long_shot_gap_ * 3 / 2, usual);
    next_long_shot_ = now() + runtime_.random.jitter(long_shot_gap_);
  }
  // Rotations and later long shots can wait for a wake-up that has another cause.
  const Time next = long_shot_gap_ < kLongShot.least ? next_long_shot_ : now() + kKeepAlive;
  return lacking ? std::min(next, next_attempt_) : next;
}

std::optional<Contact> Links::next_candidate(bool has_stopgaps) {
  const bool alone = count([](const Link& link) { return link.healthy(); }) == 0;
  const bool has_tried_long = attempts_ >= kAttemptsAtMates;
  if (other_peers() == 0 || (alone && attempts_ % 4 == 3 && (!wants_parent_ || has_tried_long))) {
    return partners_.seed();
  }
  if (!goes_by_machine() || (!has_stopgaps && has_tried_long && attempts_ % 2 == 0)) {
    return partners_.random_partner();
  }
  return wants_parent_ ? partners_.parent(attempts_ >= kAttemptsAtProperParent) : partners_.random_gateway();
}

void Links::rotate() {
  if (!goes_by_machine()) {
    keep(partners_.random_partner(), Purpose::news);
    return;
  }
  if (now() >= flood_until_) {
    keep(wants_parent_ ? partners_.parent(false) : partners_.random_gateway(), Purpose::news);
    // A link that is never replaced must be compared now and then, in case a fact has slipped through.
    for (auto& [address, link] : links_) {
      if (is_parent(link)) {
        link.gaps.set();
      }
    }
  }
  // Nobody on another machine has a link to most peers, and so would notice that their machine is lost.
  if (partners_.machine_count() < partners_.network_size()) {
    keep(partners_.peer_to_probe(), Purpose::probe);
  }
}

void Links::keep(std::optional<Contact> contact, Purpose purpose) {
  if (!contact || count([](const Link& link) { return !link.answered; }) >= kMaxUnansweredLinks) {
    return;
  }
  const auto [place, is_new] = links_.try_emplace(contact->address);
  Link& link = place->second;
  if (is_new) {
    link.contact = *contact;
    link.purpose = purpose;
    link.made = now();
  }
  if (!link.kept_since && (is_new || purpose != Purpose::probe)) {
    link.kept_since = now();
    link.last_kept_up = Time::min();
  }
}

bool Links::make_room_for(Address caller, const wire::News& news) {
  const bool is_mate = is_large() && news.machine() == partners_.machine();
  const auto is_rival = [&](const Link& link) {
    return !link.kept_since && link.purpose != Purpose::farewell && (is_large() && link.is_mate) == is_mate;
  };
  if (count(is_rival) < (is_mate ? kMaxFollowedMates : kMaxFollowedLinks)) {
    return true;
  }
  // The mate that ranks last has the most other parents to choose from.
  const auto last =
      std::find_if(links_.rbegin(), links_.rend(), [&](const auto& entry) { return is_rival(entry.second); });
  if (!is_mate || last->first < caller) {
    return false;
  }
  last->second.purpose = Purpose::farewell;
  return true;
}

Link* Links::accept(Contact caller, const wire::News& news) {
  if (news.link() == wire::News::VISIT || client_only_) {
    return nullptr;
  }
  if (news.link() == wire::News::CLOSED) {
    links_.erase(caller.address);
  }
  auto place = links_.find(caller.address);
  if (place == links_.end()) {
    if (news.link() != wire::News::KEEP || !make_room_for(caller.address, news)) {
      return nullptr;
    }
    place = links_.try_emplace(caller.address).first;
    place->second.contact = caller;
    place->second.made = now();
  }
  Link& link = place->second;
  if (link.purpose == Purpose::probe) {
    link.purpose = Purpose::news;
  }
  link.followed_until = news.link() == wire::News::KEEP ? now() + kFollowFor : Time::min();
  return &link;
}

void Links::describe_self(wire::News& news) const {
  news.set_machine(partners_.machine());
  news.set_has_parent(has_parent_);
  news.set_network_size(partners_.network_size());
}

void Links::heard(Link& link, const wire::News& news) {
  link.answered = true;
  link.failures = 0;
  link.is_mate = news.machine() == partners_.machine();
  link.has_parent = news.has_parent();
  last_heard_ = now();
  size_by_hearsay_ = std::max<size_t>(size_by_hearsay_, news.network_size());
  if (news.is_behind()) {
    flood_until_ = now() + kFloodLasts;
  }
}

void Links::follow(Link& link) const { link.followed_until = now() + kFollowFor; }

void Links::failed(Link& link, bool is_excused) {
  const Contact contact = link.contact;
  if (link.failures++ == 0) {
    link.failing_since = now();
  }
  if (link.is_long_shot()) {
    links_.erase(contact.address);
  } else if (link.failures >= kFailuresToGiveUp) {
    const bool blame = !client_only_ && !is_excused && is_to_blame(link);
    last_given_up_ = now();
    links_.erase(contact.address);
    if (blame) {
      partners_.unreachable(contact);
    }
  }
}

// A peer that hears nobody has no grounds to blame a silent one. Nor has one that finds most of a large network
// silent: it is on the small side of a partition, whose reports would flood the other side when it heals.
bool Links::is_to_blame(const Link& silent) const {
  const size_t doubtful = count([](const Link& link) { return !link.healthy() && !link.is_long_shot(); });
  const bool widespread = doubtful > kMostSilentAtOnce || last_given_up_ > silent.failing_since;
  return last_heard_ > silent.failing_since && !(widespread && is_large());
}

}  // namespace mosaic::dht
