// Each peer keeps up links to two random peers, and follows those that others keep up to it. Along a link both ends
// pass on their news logs, so a fact crosses it at most once each way. An end that finds a gap in what it was told,
// as on a new link, catches up by difference. Links are replaced now and then, which keeps the graph connected.
#include "dht/routing/gossip.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "dht/routing/fact_store.h"
#include "dht/routing/methods.h"
#include "dht/routing/partners.h"
#include "dht/routing/reconciler.h"
#include "dht/routing/routing.pb.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

using transport::Contact;
using transport::Incarnation;

constexpr size_t kKeptLinks = 2;
constexpr size_t kMaxFollowedLinks = 8;
constexpr size_t kMaxUnansweredLinks = 8;
// How many peers a full peer names to one that it turns away.
constexpr size_t kReferrals = 8;

constexpr Duration kCallTimeout = 2s;
constexpr int kFailuresToGiveUp = 3;
constexpr size_t kMostSilentAtOnce = 2;
// From this size on, mistaken reports of gone peers can be many enough to crowd out other news.
constexpr size_t kLargeNetwork = 96;
constexpr Duration kKeepAlive = 4s;
constexpr Duration kClientPoll = 1s;
constexpr Duration kFollowFor = 3 * kKeepAlive;
// Lets the facts of one event leave in one message.
constexpr Duration kGather = 2ms;
constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLastRetry = 2s;
// Peers that start together can form islands, so long shots begin at this pace and then slow down.
constexpr Duration kFirstLongShot = 200ms;

// Under a flood of news every pull passes over whole tables. This keeps that to a few thousandths of a peer's time.
constexpr Duration kRestForEachFact = 50us;
// In a large network it is the datagrams that count, and this keeps them to about seven a second.
constexpr Duration kLongRestForEachFact = 400us;

// News reaches each peer three or four times over, and a pull brings it once.
constexpr uint64_t kFloodFacts = 64;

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

struct Link {
  Contact contact;
  // When this end began to keep the link up, if it does.
  std::optional<Time> kept_since;
  // Until when the other end is taken to keep it up.
  Time followed_until;
  // How far each end has followed the other's log. Zero is nowhere.
  uint64_t heard = 0;
  uint64_t told = 0;
  Echoes echoes;
  bool has_gap = false;

  std::optional<transport::Rpc::Call> call;
  Time last_told;
  Time last_called;
  bool answered = false;
  bool long_shot = false;
  int failures = 0;
  Time failing_since;

  bool healthy() const { return answered && failures == 0; }

  void meet(Incarnation run) {
    if (std::exchange(contact.incarnation, run) != run) {
      heard = 0;
    }
  }
};

}  // namespace

class Gossip::Engine {
 public:
  Engine(Runtime& runtime, transport::Rpc& rpc, bool client_only)
      : runtime_(runtime), rpc_(rpc), client_only_(client_only), reconciler_(rpc, facts_), timer_(runtime.clock) {}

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

  void spread(TopicId topic, std::string_view fact, uint64_t hash) {
    facts_.log.add(topic, fact, hash);
    if (partners_ != nullptr && !in_exchange_) {
      wake_by(now() + kGather);
    }
  }

 private:
  Time now() const { return runtime_.clock.now(); }
  Duration period(const Period& period) const { return period.at(partners_->network_size()); }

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
    wake_by(std::min(next, pull_if_due()));
  }

  // Returns when to look again.
  Time choose_links() {
    const size_t kept = count_links([](const Link& link) { return link.kept_since && link.healthy(); });
    if (kept > kKeptLinks) {
      release_oldest_link();
    }
    const size_t others = partners_->network_size() - (client_only_ || partners_->network_size() == 0 ? 0 : 1);
    const bool lacking = kept < std::clamp<size_t>(others, 1, kKeptLinks);
    if (!lacking) {
      attempts_ = 0;
    } else if (next_attempt_ <= now()) {
      const bool alone = count_links([](const Link& link) { return link.healthy(); }) == 0;
      const bool knock = others == 0 || (alone && attempts_ % 4 == 3);
      keep_link(knock ? partners_->seed() : partners_->random_partner(), false);
      ++attempts_;
      next_attempt_ = now() + runtime_.random.jitter(std::min(kLastRetry, kFirstRetry * (1 + (attempts_ / 4))));
    }
    if (next_rotation_ <= now()) {
      keep_link(partners_->random_partner(), false);
      next_rotation_ = now() + runtime_.random.jitter(period(kRotation));
    }
    if (next_long_shot_ <= now()) {
      keep_link(partners_->long_shot(), true);
      long_shot_gap_ = std::min(long_shot_gap_ * 3 / 2, period(kLongShot));
      next_long_shot_ = now() + runtime_.random.jitter(long_shot_gap_);
    }
    // Rotations and later long shots can wait for a wake-up that has another cause.
    const Time next = long_shot_gap_ < kLongShot.least ? next_long_shot_ : now() + kKeepAlive;
    return lacking ? std::min(next, next_attempt_) : next;
  }

  void keep_link(std::optional<Contact> contact, bool long_shot) {
    if (!contact || count_links([](const Link& link) { return !link.answered; }) >= kMaxUnansweredLinks) {
      return;
    }
    const auto [place, is_new] = links_.try_emplace(contact->address);
    Link& link = place->second;
    if (is_new) {
      link.contact = *contact;
      link.long_shot = long_shot;
    }
    if (!link.kept_since) {
      link.kept_since = now();
      link.last_called = Time::min();
    }
  }

  void release_oldest_link() {
    Link* oldest = nullptr;
    for (auto& [address, link] : links_) {
      if (link.kept_since && link.healthy() && (oldest == nullptr || link.kept_since < oldest->kept_since)) {
        oldest = &link;
      }
    }
    if (oldest != nullptr) {
      oldest->kept_since.reset();
    }
  }

  Time call_due(Link& link) {
    const NewsLog& log = facts_.log;
    Time due = link.kept_since ? link.last_called + (client_only_ ? kClientPoll : kKeepAlive) : Time::max();
    if (link.failures > 0) {
      due = now();
    } else if (!reconciler_.in_bulk() && (!log.reaches(link.told) || log.has_news(link.told, link.echoes))) {
      due = std::min(due, link.last_told + period(kNewsGap));
    }
    return due;
  }

  wire::News tell(Link& link, bool introduce) {
    wire::News news;
    std::string& packed = *news.mutable_facts();
    if (introduce) {
      partners_->introduce(0, [&](std::string_view fact) { pack_fact(packed, TopicId::peers, fact); });
    }
    if (reconciler_.in_bulk() && link.told != 0) {
      news.set_from(link.told);
    } else {
      const bool whole =
          facts_.log.reaches(link.told) && (extra_rest_ == 0s || facts_.log.end() - link.told <= kFloodFacts);
      if (whole) {
        facts_.log.pack_news(link.told, link.echoes, packed);
      }
      news.set_from(whole ? link.told : facts_.log.end());
      link.told = facts_.log.end();
      link.echoes.clear();
    }
    news.set_to(link.told);
    link.last_told = now();
    return news;
  }

  void hear(Link& link, const wire::News& news) {
    link.answered = true;
    link.long_shot = false;
    link.failures = 0;
    last_heard_ = now();
    link.has_gap = link.has_gap || news.from() > link.heard;
    link.heard = std::max(link.heard, news.to());
    in_exchange_ = true;
    facts_.merge(news.facts(), &link.echoes);
    in_exchange_ = false;
  }

  std::string encode(const wire::News& news) {
    std::string bytes = news.SerializeAsString();
    facts_.counters.bytes_sent += bytes.size();
    return bytes;
  }

  void call(Link& link) {
    const uint64_t told_before = link.told;
    wire::News news = tell(link, link.heard == 0);
    if (client_only_) {
      news.set_link(wire::News::VISIT);
    } else if (link.kept_since) {
      news.set_link(wire::News::KEEP);
    }
    news.set_heard(link.heard);
    news.set_heard_run(static_cast<uint64_t>(link.contact.incarnation));
    link.last_called = now();
    ++facts_.counters.calls;
    link.call.emplace(rpc_.start(link.contact, kNewsMethod, encode(news), {kCallTimeout, !link.long_shot},
                                 [this, &link, told_before](const std::optional<transport::Reply>& reply) {
                                   on_reply(link, told_before, reply);
                                 }));
  }

  // Ends the call, and may end the link.
  void on_reply(Link& link, uint64_t told_before, const std::optional<transport::Reply>& reply) {
    link.call.reset();
    const Contact contact = link.contact;
    if (wire::News news; reply && news.ParseFromString(reply->body)) {
      link.meet(reply->from);
      hear(link, news);
      // An address of our own can turn up among the seeds under another name.
      if (news.link() == wire::News::CLOSED || reply->from == rpc_.self().incarnation) {
        links_.erase(contact.address);
      }
    } else {
      link.told = std::min(link.told, told_before);
      if (link.failures++ == 0) {
        link.failing_since = now();
      }
      if (link.long_shot || link.failures >= kFailuresToGiveUp) {
        const bool blame = !link.long_shot && !client_only_ && is_to_blame(link);
        last_given_up_ = link.long_shot ? last_given_up_ : now();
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
    const size_t doubtful = count_links([](const Link& link) { return !link.healthy() && !link.long_shot; });
    const bool widespread = doubtful > kMostSilentAtOnce || last_given_up_ > silent.failing_since;
    return last_heard_ > silent.failing_since && !(widespread && partners_->network_size() >= kLargeNetwork);
  }

  // Null if the caller gets no lasting link.
  Link* link_for(Contact caller, wire::News::Link wish) {
    if (wish == wire::News::VISIT || client_only_) {
      return nullptr;
    }
    auto place = links_.find(caller.address);
    if (place == links_.end()) {
      if (wish != wire::News::KEEP ||
          count_links([](const Link& link) { return !link.kept_since; }) >= kMaxFollowedLinks) {
        return nullptr;
      }
      place = links_.try_emplace(caller.address).first;
      place->second.contact = caller;
    }
    place->second.followed_until = wish == wire::News::KEEP ? now() + kFollowFor : Time::min();
    return &place->second;
  }

  void on_request(const transport::Request& request) {
    wire::News news;
    if (!news.ParseFromString(request.body)) {
      return;
    }
    Link passing;
    Link* lasting = link_for(request.from, news.link());
    Link& link = lasting != nullptr ? *lasting : passing;
    link.meet(request.from.incarnation);
    link.told = Incarnation{news.heard_run()} == rpc_.self().incarnation ? news.heard() : 0;
    hear(link, news);
    wire::News reply = tell(link, link.told == 0);
    if (lasting == nullptr && news.link() != wire::News::VISIT) {
      reply.set_link(wire::News::CLOSED);
      partners_->introduce(news.link() == wire::News::KEEP ? kReferrals : 0,
                           [&](std::string_view fact) { pack_fact(*reply.mutable_facts(), TopicId::peers, fact); });
    }
    request.reply(encode(reply));
    advance();
  }

  // Returns when to look again.
  Time pull_if_due() {
    const auto needs_pull = [](const auto& entry) { return entry.second.has_gap && entry.second.healthy(); };
    // Links take turns.
    auto link = std::find_if(links_.upper_bound(last_source_), links_.end(), needs_pull);
    if (link == links_.end()) {
      link = std::ranges::find_if(links_, needs_pull);
    }
    if (pulling_ || link == links_.end()) {
      return Time::max();
    }
    // A peer that has yet to catch up can do nothing without it.
    if (const Time due = next_pull_ + (caught_up_ ? extra_rest_ : 0s); due > now()) {
      return std::min(due, std::max(next_pull_, now() + kKeepAlive));
    }
    link->second.has_gap = false;
    last_source_ = link->first;
    tasks_.spawn(pull(link->second.contact));
    return Time::max();
  }

  Task<> pull(Contact source) {
    pulling_ = true;
    const bool complete = co_await reconciler_.pull(source);
    pulling_ = false;
    caught_up_ = caught_up_ || complete;
    const Duration rest =
        complete && partners_->network_size() >= kLargeNetwork ? kLongRestForEachFact : kRestForEachFact;
    next_pull_ = now() + std::max(period(kNewsGap) / 4, rest * static_cast<int64_t>(reconciler_.facts_compared()));
    if (const auto link = links_.find(source.address); link != links_.end() && !complete) {
      link->second.has_gap = true;
    }
    wake_by(now());
  }

  Runtime& runtime_;
  transport::Rpc& rpc_;
  const bool client_only_;
  Partners* partners_ = nullptr;
  FactStore facts_;
  Reconciler reconciler_;

  std::map<Address, Link> links_;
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

void Gossip::add_topic(TopicId id, Topic& topic) { engine_->facts().topics[static_cast<size_t>(id)] = &topic; }

void Gossip::added(TopicId id, Key place, std::string_view fact) {
  const uint64_t hash = hash64(fact);
  engine_->facts().digests[static_cast<size_t>(id)].toggle(place, hash);
  engine_->spread(id, fact, hash);
}

void Gossip::removed(TopicId id, Key place, std::string_view fact) {
  engine_->facts().digests[static_cast<size_t>(id)].toggle(place, hash64(fact));
}

void Gossip::announce(TopicId id, std::string_view fact) { engine_->spread(id, fact, hash64(fact)); }
void Gossip::set_extra_rest(Duration rest) { engine_->set_extra_rest(rest); }
void Gossip::start(Partners& partners) { engine_->start(partners); }
bool Gossip::caught_up() const { return engine_->caught_up(); }
const Gossip::Counters& Gossip::counters() const { return engine_->facts().counters; }

}  // namespace mosaic::dht
