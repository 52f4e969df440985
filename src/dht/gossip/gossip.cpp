// Along each link both ends pass on their news logs, so a fact crosses it at most once each way. An end that finds a
// gap in what it was told, as on a new link, catches up by difference.
#include "dht/gossip/gossip.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "dht/gossip/fact_store.h"
#include "dht/gossip/links.h"
#include "dht/gossip/reconciler.h"
#include "dht/routing_methods.h"

namespace mosaic::dht {
namespace {

using transport::Contact;
using transport::Incarnation;

constexpr Duration kCallTimeout = 2s;
// A dead partner must be replaced in an overload too.
constexpr Duration kMostExcused = 3 * kCallTimeout;
constexpr Duration kClientPoll = 1s;
// Lets the facts of one event leave in one message.
constexpr Duration kGather = 2ms;

// The budgets in a large network, in bytes a second. News comes along one link on a shared machine, but along about
// four to a peer that is alone. A gateway's links and pulls serve all its mates.
constexpr uint32_t kSharedAllowance = 12'000;
constexpr uint32_t kLoneAllowance = 3'000;
// Urgent topics may save up for this long. A tenth of 60,000 peers that is cut off and returns makes 800 kB of news.
constexpr Duration kUrgentSavings = 6min;
constexpr Duration kCongestionThatHalvesNews = 60ms;

// A link has one exchange in a gap, however much news there is. Most links of a large network are between mates.
constexpr Period kNewsGap{4ms, 20ms, 2s, 48};
constexpr Duration kGapBetweenMates = 2 * kNewsGap.most;
// A gateway that serves many can afford to be quicker.
constexpr Duration kQuickestGapOfAGateway = 250ms;
constexpr Duration kLongestGapOfAGateway = 1s;
constexpr Duration kGatewaysGapOverMates = 15s;
// After a full message. It lets 10,000 facts or a megabyte pass in a second.
constexpr Duration kGapInBulk = 50ms;
// A secondary link may end at once, or its other end may still be fetching, so a pull waits for this long.
constexpr Duration kProbation = 2s;

}  // namespace

class Gossip::Engine {
 public:
  Engine(Runtime& runtime, transport::Rpc& rpc, bool client_only)
      : runtime_(runtime),
        rpc_(rpc),
        client_only_(client_only),
        facts_(runtime.clock),
        reconciler_(runtime.clock, rpc, facts_),
        timer_(runtime.clock) {}

  FactStore& facts() { return facts_; }
  void limit_allowances(double share) { share_ = share; }
  void excuse_lateness(Duration excuse) { excuse_ = excuse; }
  bool caught_up() const { return caught_up_; }
  Duration unanswered_for() const { return now() - unanswered_since_.value_or(now()); }

  void start(Partners& partners) {
    partners_ = &partners;
    links_ = std::make_unique<Links>(runtime_, partners, rpc_.self().address, client_only_);
    rpc_.serve(kNewsMethod, [this](const transport::Request& request) { on_request(request); });
    wake_by(now());
  }

  void compare_soon(TopicId id) {
    for (auto& [address, link] : links_->all()) {
      link.gaps.set(static_cast<size_t>(id));
    }
    wake_by(now());
  }

  void spread_soon() {
    if (links_) {
      wake_by(now() + kGather);
    }
  }

 private:
  Time now() const { return runtime_.clock.now(); }

  // Beyond a lone peer's, news gets only what searches and writes leave of an idle peer's allowance.
  uint32_t allowance(uint32_t when_idle) {
    const double left = std::max<double>(when_idle - load_.bytes_per_second(rpc_, now()), kLoneAllowance);
    return static_cast<uint32_t>(
        std::max(1.0, share_ * left / (1 + (1.0 * rpc_.congestion() / kCongestionThatHalvesNews))));
  }

  // In a large network it can wait a little for a wake-up that has another cause.
  void wake_by(Time when) {
    if (!timer_.pending() || when < wake_at_) {
      wake_at_ = when;
      timer_.set_loosely(when, links_->is_large() ? std::max(when - now(), 0us) / 4 : 0s, [this] { advance(); });
    }
  }

  // Does all that is due, and sleeps until something else is.
  void advance() {
    timer_.cancel();
    Time next = links_->review();
    for (auto& [address, link] : links_->all()) {
      if (const Time due = link.call ? Time::max() : call_due(link); due <= now()) {
        call(link);
      } else {
        next = std::min(next, due);
      }
    }
    forget_told_news();
    wake_by(std::min(next, pull_if_due()));
  }

  void forget_told_news() {
    for (size_t topic = 0; topic < kTopicCount; ++topic) {
      NewsLog& log = facts_[topic].log;
      uint64_t needed = log.end();
      for (const auto& [address, link] : links_->all()) {
        if (const uint64_t told = link.feed.told(topic); log.reaches(told)) {
          needed = std::min(needed, told);
        }
      }
      log.keep_from(needed);
    }
  }

  Duration news_gap(const Link& link) {
    const Duration usual = kNewsGap.at(links_->network_size());
    if (link.told_in_full) {
      return links_->is_large() ? kGapInBulk + rest_in_bulk(rpc_) : usual;
    }
    // A stale route costs only a redirect. But readers wait for a peer that is gone.
    const auto peers = static_cast<size_t>(TopicId::peers);
    const bool is_of_peers = link.feed.told(peers) < facts_[peers].log.end();
    const auto mates = static_cast<int64_t>(std::max<size_t>(partners_->mate_count(), 1));
    const Duration least = kQuickestGapOfAGateway * (is_of_peers ? 1 : 2);
    const Duration longest =
        link.is_mate ? kGapBetweenMates : std::clamp(kGatewaysGapOverMates / mates, least, kLongestGapOfAGateway);
    const Duration gap = is_of_peers ? std::min(link.is_mate ? 2 * usual : usual, longest) : longest;
    // The last message of a new table is seldom full.
    const Duration when_filling = std::min(usual, std::max(usual / 2, kQuickestGapOfAGateway));
    return !links_->shares_machine() ? usual : link.feed.has_filling_news(facts_) ? std::min(gap, when_filling) : gap;
  }

  Time call_due(Link& link) {
    // It outlasts a gap, so steady news keeps the link alive.
    const Duration quiet = client_only_ ? kClientPoll : links_->is_large() ? kGapBetweenMates * 3 / 2 : kKeepAlive;
    Time due = link.kept_since ? link.last_kept_up + quiet : Time::max();
    if (link.failures > 0 || link.purpose == Link::Purpose::farewell) {
      due = now();
    } else if (link.feed.has_news(facts_)) {
      due = std::min(due, link.last_told + news_gap(link));
    }
    return due;
  }

  static Topic::Visitor peer_packer(wire::News& news) {
    return [&news](std::string_view fact) { pack_fact(*news.mutable_facts(), TopicId::peers, fact); };
  }

  // News is withheld while it is not known how much the other end has heard.
  wire::News tell(Link& link, bool introduce, bool withhold) {
    wire::News news;
    if (introduce) {
      partners_->introduce(peer_packer(news));
    }
    if (withhold) {
      link.feed.withhold(news);
    } else {
      link.told_in_full = link.feed.tell(facts_, now(), kUrgentSavings, news);
      // News along a quiet link need not wait, and little climbs the tree.
      if (!news.facts().empty() || news.is_behind() || !links_->is_large() || !link.is_mate) {
        link.last_told = now();
      }
    }
    if (links_->is_large()) {
      news.set_allowance(allowance(links_->shares_machine() ? kSharedAllowance : kLoneAllowance));
    }
    links_->describe_self(news);
    return news;
  }

  void hear(Link& link, const wire::News& news) {
    links_->heard(link, news);
    link.gaps |= link.feed.hear(facts_, link.contact.address, news);
    caught_up_ |= link.feed.has_heard() && link.gaps.none() && !link.is_pulled && !news.is_behind();
  }

  void call(Link& link) {
    wire::News news = tell(link, !link.feed.has_heard(), link.failures > 0);
    if (client_only_ || link.purpose == Link::Purpose::probe) {
      news.set_link(wire::News::VISIT);
    } else if (link.purpose == Link::Purpose::farewell) {
      news.set_link(wire::News::CLOSED);
    } else if (link.kept_since) {
      news.set_link(wire::News::KEEP);
    }
    news.set_heard_run(static_cast<uint64_t>(link.contact.incarnation));
    link.last_kept_up = now();
    unanswered_since_ = unanswered_since_.value_or(now());
    const bool patient = links_->is_large() && link.is_mate && link.healthy() && !link.told_in_full;
    const Duration timeout = kCallTimeout + std::min(excuse_, kMostExcused);
    link.call.emplace(
        rpc_.start(link.contact, kNewsMethod, news.SerializeAsString(),
                   {timeout, !link.is_long_shot(), patient ? 2 * kLongestPatientWait : 0s, patient},
                   [this, &link](const std::optional<transport::Reply>& reply) { on_reply(link, reply); }));
  }

  // Ends the call, and may end the link.
  void on_reply(Link& link, const std::optional<transport::Reply>& reply) {
    link.call.reset();
    if (wire::News news; reply && news.ParseFromString(reply->body)) {
      unanswered_since_.reset();
      link.meet(reply->from);
      link.feed.resume(news);
      hear(link, news);
      if (news.link() == wire::News::KEEP) {
        links_->follow(link);
      }
      // An address of our own can turn up among the seeds under another name.
      if (news.link() == wire::News::CLOSED || link.purpose == Link::Purpose::probe ||
          reply->from == rpc_.self().incarnation) {
        links_->all().erase(Address(link.contact.address));
      }
    } else {
      links_->failed(link, excuse_ > kCallTimeout);
    }
    advance();
  }

  void on_request(const transport::Request& request) {
    wire::News news;
    if (!news.ParseFromString(request.body)) {
      return;
    }
    // Such a peer calls only the dead, so being called is all that can show it to be in touch.
    if (links_->links_wanted() == 0) {
      unanswered_since_.reset();
    }
    Link passing;
    Link* lasting = links_->accept(request.from, news);
    Link& link = lasting != nullptr ? *lasting : passing;
    link.contact.address = request.from.address;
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
    } else if (links_->is_large() && link.kept_since && link.healthy() && link.purpose == Link::Purpose::news &&
               !is_new && !unanswered_since_) {
      // This exchange saves the next call that would only keep the link up.
      reply.set_link(wire::News::KEEP);
      link.last_kept_up = now();
    }
    if (news.link() == wire::News::KEEP && (is_refused || (is_new && links_->is_large()))) {
      partners_->refer(news.machine(), peer_packer(reply));
    }
    request.reply(reply.SerializeAsString());
    advance();
  }

  // Returns when to look again.
  Time pull_if_due() {
    // The links that this peer relies on go first, and otherwise they take turns.
    const auto turn = [this](const Link& link) { return std::pair(links_->is_secondary(link), link.last_pulled); };
    Link* chosen = nullptr;
    Time next = Time::max();
    for (auto& [address, link] : links_->all()) {
      if (pulls_.size() > 0 || link.gaps.none() || !link.healthy()) {
        continue;
      }
      const Time due = links_->is_secondary(link) ? std::max(next_pull_, link.made + kProbation) : next_pull_;
      if (due > now()) {
        next = std::min(next, due);
      } else if (chosen == nullptr || turn(link) < turn(*chosen)) {
        chosen = &link;
      }
    }
    if (chosen != nullptr) {
      chosen->last_pulled = now();
      chosen->is_pulled = true;
      pulls_.spawn(pull(chosen->contact, std::exchange(chosen->gaps, {})));
    }
    return next;
  }

  Task<> pull(Contact source, Topics topics) {
    const uint32_t most = links_->shares_machine() && !links_->wants_parent() ? kSharedAllowance : kLoneAllowance;
    const bool complete = co_await reconciler_.pull(source, topics, links_->is_large() ? allowance(most) : 0);
    caught_up_ = caught_up_ || complete;
    next_pull_ = now() + (kNewsGap.at(links_->network_size()) / 4);
    if (const auto link = links_->all().find(source.address); link != links_->all().end()) {
      link->second.is_pulled = false;
      link->second.gaps |= complete ? Topics() : topics;
    }
    wake_by(now());
  }

  Runtime& runtime_;
  transport::Rpc& rpc_;
  const bool client_only_;
  double share_ = 1;
  LoadMeter load_;
  Duration excuse_{};
  FactStore facts_;
  Reconciler reconciler_;
  // Both are null until the start.
  Partners* partners_ = nullptr;
  std::unique_ptr<Links> links_;

  std::optional<Time> unanswered_since_;

  bool caught_up_ = false;
  Time next_pull_ = Time::min();

  Time wake_at_;
  Timer timer_;
  TaskScope pulls_;
};

Gossip::Gossip(Runtime& runtime, transport::Rpc& rpc, bool client_only)
    : engine_(std::make_unique<Engine>(runtime, rpc, client_only)) {}
Gossip::~Gossip() = default;

void Gossip::add_topic(TopicId id, Topic& topic) { engine_->facts()[static_cast<size_t>(id)].topic = &topic; }

void Gossip::added(TopicId id, Key place, std::string_view fact, Kinship kinship) {
  engine_->facts().added(id, place, fact, kinship);
  engine_->spread_soon();
}

void Gossip::announce(TopicId id, Key place, std::string_view fact, Kinship kinship) {
  engine_->facts().announce(id, place, fact, kinship);
  engine_->spread_soon();
}

void Gossip::removed(TopicId id, Key place, std::string_view fact) { engine_->facts().removed(id, place, fact); }
void Gossip::set_screen(Screen* screen) { engine_->facts().set_screen(screen); }
const Topic* Gossip::topic(uint32_t id) const { return engine_->facts().topic(id); }
void Gossip::hear(TopicId id, std::string_view fact) { engine_->facts().hear(id, fact, {}); }

void Gossip::merge(TopicId id, std::string_view fact, Incarnation source) { engine_->facts().merge(id, fact, source); }

void Gossip::compare_soon(TopicId id) { engine_->compare_soon(id); }
void Gossip::limit_allowances(double share) { engine_->limit_allowances(share); }
void Gossip::excuse_lateness(Duration excuse) { engine_->excuse_lateness(excuse); }
void Gossip::start(Partners& partners) { engine_->start(partners); }
bool Gossip::caught_up() const { return engine_->caught_up(); }
Duration Gossip::unanswered_for() const { return engine_->unanswered_for(); }
uint64_t Gossip::facts_received() const { return engine_->facts().received(); }

}  // namespace mosaic::dht
