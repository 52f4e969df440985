// Each peer keeps up links to two random peers, and follows those that others keep up to it. Along a link both ends
// pass on their news logs, so a fact crosses it at most once each way. An end that finds a gap in what it was told,
// as on a new link, catches up by difference. Links are replaced now and then, which keeps the graph connected.
//
// In a large network only the gateway of each machine does so, with other gateways. Its mates each keep up one link,
// to a parent that ranks before them. They form a tree, in which a fact reaches each once and stays on the machine.
#include "dht/routing/gossip.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "dht/epochs/config.h"
#include "dht/routing/fact_store.h"
#include "dht/routing/feed.h"
#include "dht/routing/methods.h"
#include "dht/routing/partners.h"
#include "dht/routing/reconciler.h"
#include "dht/routing/routing.pb.h"

namespace mosaic::dht {
namespace {

using transport::Contact;
using transport::Incarnation;

constexpr size_t kKeptLinks = 2;
constexpr size_t kMaxFollowedLinks = 8;
constexpr size_t kMaxUnansweredLinks = 8;
constexpr size_t kMaxFollowedMates = 6;
// A peer that lacks a parent first tries its proper one, then any mate, and then strangers too.
constexpr int kAttemptsAtProperParent = 3;
constexpr int kAttemptsAtMates = 8;

constexpr Duration kCallTimeout = 2s;
constexpr int kFailuresToGiveUp = 3;
constexpr size_t kMostSilentAtOnce = 2;
constexpr Duration kKeepAlive = 4s;
constexpr Duration kClientPoll = 1s;
constexpr Duration kFollowFor = 3 * kKeepAlive;
// Lets the facts of one event leave in one message.
constexpr Duration kGather = 2ms;
constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLastRetry = 2s;
// Peers that start together can form islands, so long shots begin at this pace and then slow down.
constexpr Duration kFirstLongShot = 200ms;

// A peer with a parent can leave most of them to its gateway.
constexpr int kLongShotsOfAGateway = 8;
// Until its own directory shows it, a newcomer takes its partners' word for the size of the network.
constexpr Duration kNewcomerFor = 1min;

// The budgets in a large network, in bytes a second. News comes along one link on a shared machine, but along about
// four to a peer that is alone. A gateway's links and pulls serve all its mates.
constexpr size_t kLeastMatesToShare = 4;
constexpr uint32_t kSharedAllowance = 12'000;
constexpr uint32_t kLoneAllowance = 3'000;
constexpr uint32_t kPullAllowance = 3'000;

constexpr Duration kGapBetweenMates = 1s;
constexpr Duration kGapBetweenGateways = 250ms;
// After a full message. It lets 10,000 facts or a megabyte pass in a second.
constexpr Duration kGapInBulk = 50ms;
// Of the extra rest, this part goes between the messages of a bulk transfer.
constexpr int kRestsInExtraRest = 16;
// Comparing is dear while tables differ widely, so no link is replaced soon after one was behind with its news.
constexpr Duration kFloodLasts = 10s;
// A link that may be only a stopgap, or whose other end is still fetching, is not worth a pull at once.
constexpr Duration kProbation = 2s;

// A period that grows with the network, as the news does, so that a peer's share of the messages stays level.
struct Period {
  Duration for_each_peer;
  Duration least;
  Duration most;
  // Up to this size it stays at its least.
  int64_t few_peers = 0;

  Duration at(size_t peers) const {
    return std::clamp(for_each_peer * (static_cast<int64_t>(peers) - few_peers), least, most);
  }
};

constexpr Period kNewsGap{4ms, 20ms, 2s, 48};
constexpr Period kRotation{500ms, 10s, 300s};
constexpr Period kLongShot{50ms, 2s, 60s};

enum class Purpose : uint8_t {
  news,
  // Tries an address that is believed dead. If it answers, the link lasts at least until both ends have compared.
  long_shot,
  // Only finds out whether a peer is alive.
  probe,
};

struct Link {
  Contact contact;
  Purpose purpose = Purpose::news;
  Time made;
  // When this end began to keep the link up, if it does.
  std::optional<Time> kept_since;
  // Until when the other end is taken to keep it up.
  Time followed_until;
  // What the other end says of itself.
  bool is_mate = false;
  bool has_parent = false;

  Feed feed;
  Topics gaps;

  std::optional<transport::Rpc::Call> call;
  Time last_told;
  bool told_in_full = false;
  Time last_called;
  bool answered = false;
  int failures = 0;
  Time failing_since;

  bool healthy() const { return answered && failures == 0; }
  bool is_long_shot() const { return purpose == Purpose::long_shot && !answered; }

  void meet(Incarnation run) {
    contact.incarnation = run;
    feed.meet(run);
  }
};

}  // namespace

class Gossip::Engine {
 public:
  Engine(Runtime& runtime, transport::Rpc& rpc, bool client_only)
      : runtime_(runtime),
        rpc_(rpc),
        client_only_(client_only),
        facts_(runtime.clock),
        reconciler_(runtime.clock, rpc, facts_),
        started_(now()),
        timer_(runtime.clock) {}

  FactStore& facts() { return facts_; }
  bool caught_up() const { return caught_up_; }

  void set_extra_rest(Duration rest) { extra_rest_ = rest; }

  void start(Partners& partners) {
    partners_ = &partners;
    next_rotation_ = now() + runtime_.random.jitter(kRotation.least);
    next_long_shot_ = now() + runtime_.random.jitter(long_shot_gap_);
    rpc_.serve(kNewsMethod, [this](const transport::Request& request) { on_request(request); });
    wake_by(now());
  }

  void spread_soon() {
    if (partners_ != nullptr && !in_exchange_) {
      wake_by(now() + kGather);
    }
  }

 private:
  Time now() const { return runtime_.clock.now(); }
  size_t network_size() const {
    return std::max(partners_->network_size(), now() < started_ + kNewcomerFor ? size_by_hearsay_ : 0);
  }
  Duration period(const Period& period) const { return period.at(network_size()); }
  bool is_large() const { return network_size() >= kLeastPeersForTeams; }
  bool goes_by_machine() const { return is_large() && !client_only_; }
  bool shares_machine() const { return goes_by_machine() && partners_->mate_count() >= kLeastMatesToShare; }

  // Whether this end keeps the link up and can rely on it. In a large network one late reply is no reason for a new
  // link, whose pulls would add to the load.
  bool is_kept(const Link& link) const {
    return link.kept_since && link.answered && link.failures <= (is_large() ? 1 : 0);
  }
  bool is_parent(const Link& link) const { return link.is_mate && link.contact.address < rpc_.self().address; }

  // Whether it is the kind of link that this peer should keep up. Others are stopgaps.
  bool fits(const Link& link) const {
    return !goes_by_machine() || (wants_parent_ ? is_parent(link) : !link.is_mate && !link.has_parent);
  }

  size_t links_wanted() const {
    if (!goes_by_machine()) {
      const size_t listed = partners_->network_size();
      return std::clamp<size_t>(listed - (client_only_ || listed == 0 ? 0 : 1), 1, kKeptLinks);
    }
    const size_t least = partners_->network_size() < kLeastPeersForTeams ? 1 : 0;
    return wants_parent_ ? 1 : std::clamp<size_t>(partners_->machine_count() - 1, least, kKeptLinks);
  }

  void wake_by(Time when) {
    if (!timer_.pending() || when < wake_at_) {
      wake_at_ = when;
      timer_.set(when, [this] { advance(); });
    }
  }

  template <typename Test>
  size_t count_links(Test test) const {
    return std::ranges::count_if(links_, [&](const auto& entry) { return test(entry.second); });
  }

  // Does all that is due, and sleeps until something else is.
  void advance() {
    std::erase_if(links_,
                  [&](const auto& entry) { return !entry.second.kept_since && entry.second.followed_until <= now(); });
    Time next = choose_links();
    for (auto& [address, link] : links_) {
      if (!link.call && call_due(link) <= now()) {
        call(link);
      } else if (!link.call) {
        next = std::min(next, call_due(link));
      }
    }
    forget_told_news();
    wake_by(std::min(next, pull_if_due()));
  }

  void forget_told_news() {
    for (size_t topic = 0; topic < kTopicCount; ++topic) {
      NewsLog& log = facts_[topic].log;
      uint64_t needed = log.end();
      for (const auto& [address, link] : links_) {
        needed = log.reaches(link.feed.told(topic)) ? std::min(needed, link.feed.told(topic)) : needed;
      }
      log.forget_before(needed);
    }
  }

  // Returns when to look again.
  Time choose_links() {
    // A parent that answers stays, whatever the directory says of it.
    has_parent_ =
        goes_by_machine() && count_links([this](const Link& link) { return is_kept(link) && is_parent(link); }) > 0;
    wants_parent_ = has_parent_ || (goes_by_machine() && !partners_->is_gateway());
    const auto is_proper = [this](const Link& link) { return is_kept(link) && fits(link); };
    const auto is_stopgap = [this](const Link& link) { return is_kept(link) && !fits(link) && !is_on_errand(link); };
    const bool lacking = count_links(is_proper) < links_wanted();
    release_oldest_beyond(links_wanted(), is_proper);
    release_oldest_beyond(lacking ? kKeptLinks : 0, is_stopgap);
    if (!lacking) {
      attempts_ = 0;
    } else if (next_attempt_ <= now()) {
      keep_link(next_candidate(count_links(is_stopgap) >= kKeptLinks), Purpose::news);
      ++attempts_;
      next_attempt_ = now() + runtime_.random.jitter(std::min(kLastRetry, kFirstRetry * (1 + (attempts_ / 4))));
    }
    if (next_rotation_ <= now()) {
      rotate();
      next_rotation_ = now() + runtime_.random.jitter(period(kRotation));
    }
    if (next_long_shot_ <= now()) {
      keep_link(partners_->long_shot(), Purpose::long_shot);
      long_shot_gap_ =
          has_parent_ ? period(kLongShot) * kLongShotsOfAGateway : std::min(long_shot_gap_ * 3 / 2, period(kLongShot));
      next_long_shot_ = now() + runtime_.random.jitter(long_shot_gap_);
    }
    // Rotations and later long shots can wait for a wake-up that has another cause.
    const Time next = long_shot_gap_ < kLongShot.least ? next_long_shot_ : now() + kKeepAlive;
    return lacking ? std::min(next, next_attempt_) : next;
  }

  bool is_on_errand(const Link& link) const {
    return link.purpose == Purpose::long_shot &&
           (now() < link.made + kFollowFor || link.gaps.any() || (pulling_ && last_source_ == link.contact.address));
  }

  std::optional<Contact> next_candidate(bool has_stopgaps) {
    const bool alone = count_links([](const Link& link) { return link.healthy(); }) == 0;
    const size_t others = goes_by_machine() && !wants_parent_ ? partners_->machine_count() - 1
                                                              : partners_->network_size() - (client_only_ ? 0 : 1);
    if (others == 0 || partners_->network_size() == 0 ||
        (alone && attempts_ % 4 == 3 && (!wants_parent_ || attempts_ >= kAttemptsAtMates))) {
      return partners_->seed();
    }
    if (!goes_by_machine() || (!has_stopgaps && attempts_ >= kAttemptsAtMates && attempts_ % 2 == 0)) {
      return partners_->random_partner();
    }
    return wants_parent_ ? partners_->parent(attempts_ >= kAttemptsAtProperParent) : partners_->random_gateway();
  }

  void rotate() {
    if (!goes_by_machine()) {
      keep_link(partners_->random_partner(), Purpose::news);
      return;
    }
    if (now() >= flood_until_) {
      keep_link(wants_parent_ ? partners_->parent(false) : partners_->random_gateway(), Purpose::news);
      // A link that is never replaced must be compared now and then, in case a fact has slipped through.
      for (auto& [address, link] : links_) {
        link.gaps |= is_kept(link) && is_parent(link) ? Topics().set() : Topics();
      }
    }
    if (partners_->machine_count() < partners_->network_size()) {
      keep_link(partners_->random_partner(), Purpose::probe);
    }
  }

  void keep_link(std::optional<Contact> contact, Purpose purpose) {
    if (!contact || count_links([](const Link& link) { return !link.answered; }) >= kMaxUnansweredLinks) {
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
      link.last_called = Time::min();
    }
  }

  template <typename Test>
  void release_oldest_beyond(size_t count, Test test) {
    while (count_links(test) > count) {
      const auto age = [&](const auto& entry) { return test(entry.second) ? entry.second.kept_since : Time::max(); };
      std::ranges::min_element(links_, {}, age)->second.kept_since.reset();
    }
  }

  Duration news_gap(const Link& link) const {
    const Duration usual = period(kNewsGap);
    if (link.told_in_full) {
      return is_large() ? kGapInBulk + (extra_rest_ / kRestsInExtraRest) : usual;
    }
    return shares_machine() ? std::min(usual, link.is_mate ? kGapBetweenMates : kGapBetweenGateways) : usual;
  }

  Time call_due(Link& link) {
    Time due = link.kept_since ? link.last_called + (client_only_ ? kClientPoll : kKeepAlive) : Time::max();
    if (link.failures > 0) {
      due = now();
    } else if (link.feed.has_news(facts_)) {
      due = std::min(due, link.last_told + news_gap(link));
    }
    return due;
  }

  // News is withheld while it is not known how much the other end has heard.
  wire::News tell(Link& link, bool introduce, bool withhold) {
    wire::News news;
    if (introduce) {
      partners_->introduce([&](std::string_view fact) { pack_fact(*news.mutable_facts(), TopicId::peers, fact); });
    }
    if (withhold) {
      link.feed.withhold(news);
    } else {
      link.told_in_full = link.feed.tell(facts_, now(), news);
    }
    // Little news climbs the tree, so it need not wait for that which comes down.
    if (!withhold && (!news.facts().empty() || link.feed.has_news(facts_) || !has_parent_ || !is_parent(link))) {
      link.last_told = now();
    }
    if (is_large()) {
      const uint32_t allowance = shares_machine() ? kSharedAllowance : kLoneAllowance;
      news.set_allowance(std::max<uint32_t>(1, allowance / (1 + (extra_rest_ / 2s))));
    }
    news.set_machine(partners_->machine());
    news.set_has_parent(has_parent_);
    news.set_network_size(partners_->network_size());
    return news;
  }

  void hear(Link& link, const wire::News& news) {
    link.answered = true;
    link.failures = 0;
    link.is_mate = news.machine() == partners_->machine();
    link.has_parent = news.has_parent();
    last_heard_ = now();
    size_by_hearsay_ = std::max<size_t>(size_by_hearsay_, news.network_size());
    if (news.is_behind()) {
      flood_until_ = now() + kFloodLasts;
    }
    in_exchange_ = true;
    link.gaps |= link.feed.hear(facts_, news);
    in_exchange_ = false;
  }

  std::string encode(const wire::News& news) {
    std::string bytes = news.SerializeAsString();
    facts_.counters().bytes_sent += bytes.size();
    return bytes;
  }

  void call(Link& link) {
    wire::News news = tell(link, !link.feed.has_heard(), link.failures > 0);
    if (client_only_ || link.purpose == Purpose::probe) {
      news.set_link(wire::News::VISIT);
    } else if (link.kept_since) {
      news.set_link(wire::News::KEEP);
    }
    news.set_heard_run(static_cast<uint64_t>(link.contact.incarnation));
    link.last_called = now();
    ++facts_.counters().calls;
    link.call.emplace(
        rpc_.start(link.contact, kNewsMethod, encode(news), {kCallTimeout, !link.is_long_shot()},
                   [this, &link](const std::optional<transport::Reply>& reply) { on_reply(link, reply); }));
  }

  // Ends the call, and may end the link.
  void on_reply(Link& link, const std::optional<transport::Reply>& reply) {
    link.call.reset();
    const Contact contact = link.contact;
    if (wire::News news; reply && news.ParseFromString(reply->body)) {
      link.meet(reply->from);
      link.feed.resume(news);
      hear(link, news);
      // An address of our own can turn up among the seeds under another name.
      if (news.link() == wire::News::CLOSED || link.purpose == Purpose::probe ||
          reply->from == rpc_.self().incarnation) {
        links_.erase(contact.address);
      }
    } else {
      if (link.failures++ == 0) {
        link.failing_since = now();
      }
      if (link.is_long_shot() || link.failures >= kFailuresToGiveUp) {
        const bool blame = !link.is_long_shot() && !client_only_ && is_to_blame(link);
        last_given_up_ = link.is_long_shot() ? last_given_up_ : now();
        links_.erase(contact.address);
        if (blame) {
          partners_->unreachable(contact);
        }
      }
    }
    advance();
  }

  // A peer that hears nobody has no grounds to blame a silent one. Nor has one that finds most of a large network
  // silent: it is on the small side of a partition, whose reports would flood the other side when it heals.
  bool is_to_blame(const Link& silent) const {
    const size_t doubtful = count_links([](const Link& link) { return !link.healthy() && !link.is_long_shot(); });
    const bool widespread = doubtful > kMostSilentAtOnce || last_given_up_ > silent.failing_since;
    return last_heard_ > silent.failing_since && !(widespread && is_large());
  }

  bool has_room_for(const wire::News& news) const {
    const bool is_mate = is_large() && news.machine() == partners_->machine();
    const size_t followed =
        count_links([&](const Link& link) { return !link.kept_since && (is_large() && link.is_mate) == is_mate; });
    return followed < (is_mate ? kMaxFollowedMates : kMaxFollowedLinks);
  }

  // Null if the caller gets no lasting link.
  Link* link_for(Contact caller, const wire::News& news) {
    if (news.link() == wire::News::VISIT || client_only_) {
      return nullptr;
    }
    auto place = links_.find(caller.address);
    if (place == links_.end()) {
      if (news.link() != wire::News::KEEP || !has_room_for(news)) {
        return nullptr;
      }
      place = links_.try_emplace(caller.address).first;
      place->second.contact = caller;
      place->second.made = now();
    }
    Link& link = place->second;
    link.purpose = link.purpose == Purpose::probe ? Purpose::news : link.purpose;
    link.followed_until = news.link() == wire::News::KEEP ? now() + kFollowFor : Time::min();
    return &link;
  }

  void on_request(const transport::Request& request) {
    wire::News news;
    if (!news.ParseFromString(request.body)) {
      return;
    }
    Link passing;
    Link* lasting = link_for(request.from, news);
    Link& link = lasting != nullptr ? *lasting : passing;
    link.meet(request.from.incarnation);
    const bool is_stranger = Incarnation{news.heard_run()} != rpc_.self().incarnation;
    const bool crosses_call = link.call && link.healthy() && !is_stranger;
    if (is_stranger) {
      link.feed.start_again();
    } else if (!crosses_call) {
      link.feed.resume(news);
    }
    hear(link, news);
    const bool is_new = !link.feed.has_told();
    wire::News reply = tell(link, is_new, crosses_call);
    const bool is_refused = lasting == nullptr && news.link() != wire::News::VISIT;
    if (is_refused) {
      reply.set_link(wire::News::CLOSED);
    }
    if (news.link() == wire::News::KEEP && (is_refused || (is_new && is_large()))) {
      partners_->refer(news.machine(),
                       [&](std::string_view fact) { pack_fact(*reply.mutable_facts(), TopicId::peers, fact); });
    }
    request.reply(encode(reply));
    advance();
  }

  std::optional<Reconciler::Pace> pull_pace() const {
    if (!is_large()) {
      return std::nullopt;
    }
    return Reconciler::Pace{shares_machine() && !wants_parent_ ? kSharedAllowance : kPullAllowance,
                            extra_rest_ / kRestsInExtraRest};
  }

  // Returns when to look again.
  Time pull_if_due() {
    reconciler_.set_pace(pull_pace());
    if (pulling_) {
      return Time::max();
    }
    // A peer that has yet to catch up can do nothing without it.
    const Time rested = next_pull_ + (caught_up_ ? extra_rest_ : 0s);
    Link* chosen = nullptr;
    Time next = Time::max();
    // The links that this peer relies on go first, and otherwise they take turns.
    const auto is_proper = [this](const Link& link) { return !goes_by_machine() || (link.kept_since && fits(link)); };
    const auto turn = [&](const Link& link) {
      return std::pair(!is_proper(link), link.contact.address <= last_source_);
    };
    for (auto& [address, link] : links_) {
      if (link.gaps.none() || !link.healthy()) {
        continue;
      }
      if (const Time due = std::max(rested, is_proper(link) ? Time::min() : link.made + kProbation); due > now()) {
        next = std::min(next, due);
      } else if (chosen == nullptr || turn(link) < turn(*chosen)) {
        chosen = &link;
      }
    }
    if (chosen != nullptr) {
      last_source_ = chosen->contact.address;
      tasks_.spawn(pull(chosen->contact, std::exchange(chosen->gaps, {})));
    }
    return next;
  }

  Task<> pull(Contact source, Topics topics) {
    pulling_ = true;
    const bool complete = co_await reconciler_.pull(source, topics);
    pulling_ = false;
    caught_up_ = caught_up_ || complete;
    next_pull_ = now() + (period(kNewsGap) / 4);
    if (const auto link = links_.find(source.address); link != links_.end() && !complete) {
      link->second.gaps |= topics;
    }
    wake_by(now());
  }

  Runtime& runtime_;
  transport::Rpc& rpc_;
  const bool client_only_;
  Partners* partners_ = nullptr;
  FactStore facts_;
  Reconciler reconciler_;

  const Time started_;
  size_t size_by_hearsay_ = 0;

  std::map<Address, Link> links_;
  bool has_parent_ = false;
  bool wants_parent_ = false;
  Time flood_until_ = Time::min();
  Time last_heard_ = Time::min();
  Time last_given_up_ = Time::min();
  // An exchange ends by calling `advance`, so the news that it brings needs no wake-up.
  bool in_exchange_ = false;
  int attempts_ = 0;
  Time next_attempt_ = Time::min();
  Time next_rotation_;
  Time next_long_shot_;
  Duration long_shot_gap_ = kFirstLongShot;

  bool pulling_ = false;
  bool caught_up_ = false;
  Address last_source_;
  Time next_pull_ = Time::min();
  Duration extra_rest_{};

  Time wake_at_;
  Timer timer_;
  TaskScope tasks_;
};

Gossip::Gossip(Runtime& runtime, transport::Rpc& rpc, bool client_only)
    : engine_(std::make_unique<Engine>(runtime, rpc, client_only)) {}
Gossip::~Gossip() = default;

void Gossip::add_topic(TopicId id, Topic& topic) { engine_->facts()[static_cast<size_t>(id)].topic = &topic; }

void Gossip::added(TopicId id, Key place, std::string_view fact) {
  engine_->facts().added(id, place, fact);
  engine_->spread_soon();
}

void Gossip::announce(TopicId id, Key place, std::string_view fact) {
  engine_->facts().announce(id, place, fact);
  engine_->spread_soon();
}

void Gossip::removed(TopicId id, Key place, std::string_view fact) { engine_->facts().removed(id, place, fact); }
void Gossip::set_extra_rest(Duration rest) { engine_->set_extra_rest(rest); }
void Gossip::start(Partners& partners) { engine_->start(partners); }
bool Gossip::caught_up() const { return engine_->caught_up(); }
const Gossip::Counters& Gossip::counters() const { return engine_->facts().counters(); }

}  // namespace mosaic::dht
