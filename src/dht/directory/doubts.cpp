#include "dht/directory/doubts.h"

#include <algorithm>
#include <utility>

#include "dht/config.h"
#include "dht/routing_methods.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

using transport::Contact;

constexpr Duration kTimeout = 1500ms;
constexpr size_t kMostInABatch = 512;
// Several seconds of a table that is being filled. A peer that floods this one crowds out only its own news.
constexpr size_t kMostBytesOfATeller = size_t{8} << 20;
constexpr size_t kBytesOfADoubt = 256;
constexpr size_t kMostSources = 6;
// News can wait that long for its turn along a link.
constexpr Duration kSourcesNamedFor = 1min;
// The holders of a range, before and after a move.
constexpr size_t kMostConcerned = 8;
// Together they outlast the news' way to any peer.
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLastPause = 64s;
constexpr int kDenialsToBlame = 3;

}  // namespace

Doubts::Doubts(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, Directory& directory)
    : runtime_(runtime), rpc_(rpc), gossip_(gossip), directory_(directory), begin_(runtime.clock) {
  gossip.set_screen(this);
  rpc.serve(kSecondMethod, [this](const transport::Request& request) {
    if (wire::Gists question; question.ParseFromString(request.body)) {
      request.reply(answer(question).SerializeAsString());
    }
  });
}

wire::Stances Doubts::answer(const wire::Gists& question) const {
  wire::Stances reply;
  const Topic* topic = gossip_.topic(question.topic());
  for (const std::string& gist : question.gists()) {
    const Stance stance = topic != nullptr ? topic->stance_on(gist, Address::unpack(question.teller())) : Stance::none;
    reply.mutable_stances()->push_back(static_cast<char>(stance));
  }
  return reply;
}

bool Doubts::holds_back(TopicId topic, std::string_view fact, const Telling& telling) {
  const Topic& owner = *gossip_.topic(static_cast<uint32_t>(topic));
  std::optional<Surprise> surprise = owner.surprise_in(fact);
  const Address teller = telling.teller.value_or(Contact{}).address;
  if (!surprise) {
    return false;
  }
  std::optional<Contact> word = telling.teller;
  if (owner.stance_on(surprise->gist, teller) == Stance::confirms && std::exchange(word, rpc_.self())) {
    return false;
  }
  if (const auto known = open_.find(hash64(fact)); known != open_.end()) {
    if (const std::shared_ptr<Doubt> doubt = known->second; telling.teller) {
      hear_word(*doubt, *telling.teller);
    }
    return true;
  }
  if (bytes_held_[teller] >= kMostBytesOfATeller) {
    missed_.insert(topic);
    return true;
  }
  if (arriving_.doubts.size() == kMostInABatch ||
      (!arriving_.doubts.empty() &&
       (arriving_.doubts.front()->teller != teller || arriving_.doubts.front()->topic != topic))) {
    begin_checking();
  }
  if (arriving_.doubts.empty()) {
    arriving_ = {telling.teller, {telling.sources.begin(), telling.sources.end()}, {}};
    begin_.set(runtime_.clock.now(), [this] { begin_checking(); });
  }
  bytes_held_[teller] += fact.size() + kBytesOfADoubt;
  ++fresh_;
  arriving_.doubts.push_back(
      std::make_shared<Doubt>(Doubt{topic, std::string(fact), std::move(*surprise), word, teller}));
  open_[hash64(fact)] = arriving_.doubts.back();
  return true;
}

void Doubts::begin_checking() { checks_.spawn(check(std::exchange(arriving_, {}))); }

Task<> Doubts::check(Arrival arrival) {
  // Not during a merge.
  co_await Sleep(runtime_.clock, 0s);
  Batch& doubts = arrival.doubts;
  const size_t count = doubts.size();
  std::vector<Contact> witnesses;
  for (const Address source : arrival.sources) {
    if (const auto peer = directory_.peers().at_address(source); peer && witnesses.size() < kMostSources) {
      witnesses.push_back(peer->contact());
    }
  }
  // What fills a table is old news to most peers.
  if (const auto any =
          count > 1 || doubts.front()->surprise.displaces_nothing ? any_peer_but(arrival.teller) : std::nullopt) {
    witnesses.push_back(*any);
  }
  const auto go_on = [&](bool has_waited) {
    for (const std::shared_ptr<Doubt>& doubt : doubts) {
      if (doubt->surprise.displaces_nothing && doubt->denials == 0 && (doubt->is_new_to_another || has_waited)) {
        believe(*doubt);
      }
    }
    sift(doubts);
    return !doubts.empty();
  };
  for (auto witness = witnesses.begin(); witness != witnesses.end() && go_on(false); ++witness) {
    co_await ask_about_all(*witness, doubts);
  }
  for (size_t turn = 0; turn < kMostConcerned && go_on(false); ++turn) {
    co_await ask_concerned(doubts, turn, false);
  }
  fresh_ -= count;
  for (Duration pause = kFirstPause; pause <= kLastPause && go_on(pause > 2 * kFirstPause); pause *= 2) {
    co_await Sleep(runtime_.clock, runtime_.random.jitter(pause));
    sift(doubts);
    if (const std::optional<Contact> any = any_peer_but(arrival.teller);
        any && !doubts.empty() && rpc_.retries().spend(transport::RetryAccount::Odds::good)) {
      co_await ask_about_all(*any, doubts);
    }
    co_await ask_concerned(doubts, runtime_.random.below(kHolders), true);
  }
  sift(doubts);
  for (const std::shared_ptr<Doubt>& doubt : doubts) {
    if (arrival.teller && doubt->denials >= kDenialsToBlame) {
      directory_.false_words().note(arrival.teller->address, "has spread news that no other peer confirms");
    }
    if (doubt->denials == 0) {
      missed_.insert(doubt->topic);
    }
    end(*doubt);
  }
  // No link tells the same news twice.
  for (const TopicId topic : fresh_ == 0 ? std::exchange(missed_, {}) : std::set<TopicId>()) {
    gossip_.compare_soon(topic);
  }
}

std::optional<Contact> Doubts::any_peer_but(std::optional<Contact> teller) const {
  for (const PeerInfo& peer : directory_.random_peers(3)) {
    if (peer.id != directory_.self().id && (!teller || are_two_peers(peer.contact(), *teller))) {
      return peer.contact();
    }
  }
  return std::nullopt;
}

std::vector<Contact> Doubts::concerned_by(const Doubt& doubt) const {
  std::vector<PeerId> ids = doubt.surprise.named;
  if (const RouteRow* row = directory_.routes().find(doubt.surprise.place)) {
    std::ranges::copy(directory_.routes().holders(*row), std::back_inserter(ids));
  }
  std::vector<Contact> found;
  for (const PeerId id : ids) {
    const std::optional<PeerInfo> peer = directory_.peer(id);
    if (peer && id != directory_.self().id && !directory_.is_out(id) &&
        std::ranges::count(found, peer->address, &Contact::address) == 0) {
      found.push_back(peer->contact());
    }
  }
  return found;
}

void Doubts::add(Questions& questions, Contact witness, const std::shared_ptr<Doubt>& doubt) {
  if (!doubt->is_over && (!doubt->word || are_two_peers(witness, *doubt->word))) {
    auto& [to, doubts] = questions[{witness.address, doubt->word.value_or(Contact{}).address}];
    to = witness;
    doubts.push_back(doubt);
  }
}

Task<> Doubts::ask_about_all(Contact witness, Batch doubts) {
  Questions questions;
  for (const std::shared_ptr<Doubt>& doubt : doubts) {
    add(questions, witness, doubt);
  }
  return ask_each(std::move(questions), false);
}

Task<> Doubts::ask_concerned(Batch doubts, size_t turn, bool is_paid) {
  Questions questions;
  for (const std::shared_ptr<Doubt>& doubt : doubts) {
    if (const std::vector<Contact> concerned = concerned_by(*doubt); turn < concerned.size()) {
      add(questions, concerned[turn], doubt);
    }
  }
  return ask_each(std::move(questions), is_paid);
}

Task<> Doubts::ask_each(Questions questions, bool is_paid) {
  std::vector<Task<bool>> calls;
  for (auto& [addresses, question] : questions) {
    if (question.first.address != directory_.self().address &&
        (!is_paid || rpc_.retries().spend(transport::RetryAccount::Odds::good))) {
      calls.push_back(ask(question.first, std::move(question.second)));
    }
  }
  co_await when_all(runtime_.clock, std::move(calls));
}

Task<bool> Doubts::ask(Contact witness, Batch doubts) {
  wire::Gists question;
  question.set_topic(static_cast<uint32_t>(doubts.front()->topic));
  question.set_teller(doubts.front()->word.value_or(Contact{}).address.packed());
  for (const std::shared_ptr<Doubt>& doubt : doubts) {
    question.add_gists(doubt->surprise.gist);
  }
  const std::optional<transport::Reply> reply =
      co_await rpc_.call(witness, kSecondMethod, question.SerializeAsString(), {.timeout = kTimeout});
  wire::Stances answered;
  if (!reply || !answered.ParseFromString(reply->body) || answered.stances().size() != doubts.size()) {
    co_return false;
  }
  for (size_t i = 0; i < doubts.size(); ++i) {
    const auto stance = static_cast<Stance>(answered.stances()[i]);
    doubts[i]->denials += stance == Stance::denies ? 1 : 0;
    doubts[i]->is_new_to_another |= stance == Stance::none;
    if (stance == Stance::confirms) {
      hear_word(*doubts[i], {witness.address, reply->from});
    }
  }
  co_return true;
}

void Doubts::hear_word(Doubt& doubt, Contact from) {
  if (!doubt.word) {
    doubt.word = from;
  } else if (are_two_peers(from, *doubt.word)) {
    believe(doubt);
  }
}

void Doubts::believe(Doubt& doubt) {
  if (doubt.is_over) {
    return;
  }
  end(doubt);
  if (doubt.word) {
    std::erase_if(sources_, [&](const auto& source) { return source.first == doubt.word->address; });
    sources_.emplace_front(doubt.word->address, runtime_.clock.now());
    sources_.resize(std::min(sources_.size(), kMostSources));
  }
  gossip_.merge(doubt.topic, doubt.fact, doubt.word.value_or(Contact{}).incarnation);
}

void Doubts::end(Doubt& doubt) {
  if (!std::exchange(doubt.is_over, true)) {
    size_t& held = bytes_held_.at(doubt.teller);
    held -= doubt.fact.size() + kBytesOfADoubt;
    if (held == 0) {
      bytes_held_.erase(doubt.teller);
    }
    open_.erase(hash64(doubt.fact));
  }
}

void Doubts::sift(Batch& doubts) {
  for (const std::shared_ptr<Doubt>& doubt : doubts) {
    if (doubt->is_over) {
      continue;
    }
    if (std::optional<Surprise> now = gossip_.topic(static_cast<uint32_t>(doubt->topic))->surprise_in(doubt->fact)) {
      doubt->surprise = std::move(*now);
    } else {
      end(*doubt);
      gossip_.merge(doubt->topic, doubt->fact, doubt->word.value_or(Contact{}).incarnation);
    }
  }
  std::erase_if(doubts, [](const std::shared_ptr<Doubt>& doubt) { return doubt->is_over; });
}

std::vector<Address> Doubts::sources() const {
  std::vector<Address> recent;
  for (const auto& [source, when] : sources_) {
    if (runtime_.clock.now() < when + kSourcesNamedFor) {
      recent.push_back(source);
    }
  }
  return recent;
}

}  // namespace mosaic::dht
