#include "tests/simulator/stress/traffic.h"

#include <fmt/format.h>

#include <cmath>

#include "search/records/new_record.h"
#include "tests/simulator/checker.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kFirstImages = 40;
constexpr size_t kMostQueries = 256;
constexpr size_t kSamplesForEachWord = 8;
constexpr size_t kPromisedCopies = 3;

}  // namespace

Traffic::Traffic(simulated::World& world, Cluster& cluster)
    : world_(world),
      cluster_(cluster),
      random_(world.random()()),
      next_search_(world.clock()),
      next_publish_(world.clock()) {}

std::vector<index::Plan> Traffic::plan_words(size_t words) const {
  std::vector<vision::Code> sample;
  for (uint64_t image = 0; sample.size() < words * kSamplesForEachWord; ++image) {
    std::ranges::transform(generator_.image(image).descriptors, std::back_inserter(sample),
                           [](const vision::Descriptor& descriptor) { return vision::encode(descriptor); });
  }
  const size_t fanout = std::min<size_t>(std::lround(std::sqrt(words)), index::Plan::kMaxFanout);
  const auto split = [](index::Word word, const std::vector<vision::Code>& codes, size_t ways) {
    return index::Plan::split(word, vision::Centres::train(codes, ways, 1), index::Cause::imported, 0);
  };
  std::vector<index::Plan> plans = {split(index::kFirstWord, sample, fanout)};
  std::map<index::Word, std::vector<vision::Code>> parts;
  for (const vision::Code& code : sample) {
    parts[plans.front().successor_for(code, {})].push_back(code);
  }
  for (const auto& [word, codes] : parts) {
    if (const size_t ways = std::min(codes.size() / kSamplesForEachWord, index::Plan::kMaxFanout); ways >= 2) {
      plans.push_back(split(word, codes, ways));
    }
  }
  return plans;
}

void Traffic::seed(size_t words) {
  Peer& first = cluster_.peer(0);
  const std::vector<index::Plan> plans = plan_words(words);
  check(world_.run(first.node->index().propose(plans, first.host.clock().now() + 1min)), "the vocabulary is accepted");
  for (int seconds = 0; first.node->index().status().splits < plans.size() || cluster_.why_unsettled(); ++seconds) {
    check(seconds < 300, "the vocabulary reaches every peer");
    world_.run_for(1s);
  }
  // Otherwise the opening of sessions would make the first minute look busier than a calm is.
  const size_t peers = cluster_.peers().size();
  const size_t count = std::max(peers, kFirstImages);
  for (const Request::Kind kind : {Request::Kind::publish, Request::Kind::search}) {
    for (size_t i = 0; i < count; ++i) {
      submit(kind, cluster_.peer(i % peers));
      world_.run_for(Duration(5s) / count);
    }
  }
}

void Traffic::set_rates(Rates rates) {
  const auto begin = [this](Request::Kind kind, Timer& timer, double rate) {
    timer.cancel();
    if (rate > 0) {
      repeat(kind, timer, world_.now(), std::chrono::duration_cast<Duration>(1s / rate));
    }
  };
  begin(Request::Kind::search, next_search_, rates.searches);
  begin(Request::Kind::publish, next_publish_, rates.publishes);
}

// One request falls at random into each slot, so that spells of equal length have equal loads.
void Traffic::repeat(Request::Kind kind, Timer& timer, Time slot, Duration gap) {
  timer.set(slot + random_.between({}, gap), [this, kind, &timer, slot, gap] {
    submit(kind, cluster_.peer(random_.below(cluster_.peers().size())));
    repeat(kind, timer, slot + gap, gap);
  });
}

void Traffic::submit(Request::Kind kind, Peer& peer) {
  if (!peer.up()) {
    return;
  }
  Request& request = requests_.emplace_back(Request{.kind = kind, .peer = peer.number, .began = world_.now()});
  peer.host.clock().post([this, &peer, &request] {
    // As the HTTP server does.
    peer.node->rpc().note_wait(age_of(request, peer));
    peer.requests.spawn(request.kind == Request::Kind::search ? search(&peer, &request) : publish(&peer, &request));
  });
}

Duration Traffic::age_of(const Request& request, Peer& peer) const {
  return world_.now() + peer.host.clock().busy_for() - request.began;
}

Task<> Traffic::publish(Peer* peer, Request* request) {
  const uint64_t number = next_image_++;
  const vision::Features image = generator_.image(number);
  const auto outcome = co_await peer->node->publisher().publish(
      image, {.name = std::to_string(number)}, peer->host.clock().now() + search::Publisher::kTimeLimit);
  if (!outcome) {
    check_busy(outcome.failure(), *request);
    co_return;
  }
  request->took = age_of(*request, *peer);
  check_copies(*peer, image);
  Query& query = queries_.size() < kMostQueries ? queries_.emplace_back() : queries_[random_.below(kMostQueries)];
  query = {.copy = generator_.with_one_descriptor_changed(number), .original = search::NewRecord::of(image).id};
}

Task<> Traffic::search(Peer* peer, Request* request) {
  const Query query = queries_.at(random_.below(queries_.size()));
  const auto answer = co_await peer->node->searcher().search({.image = query.copy});
  if (!answer) {
    check_busy(answer.failure(), *request);
  } else if (!answer->partial()) {
    request->took = age_of(*request, *peer);
    if (answer->results.empty() || answer->results.front().record.id != query.original) {
      wrong_answers_.push_back(fmt::format("a complete search at {} lacks {}", peer->name(), query.original.text()));
    }
  }
}

void Traffic::check_copies(Peer& coordinator, const vision::Features& image) {
  const search::NewRecord record = search::NewRecord::of(image);
  const auto ordinal = static_cast<uint16_t>(random_.below(record.body.codes.size()));
  const index::Word word = coordinator.node->index().vocabulary().word_for(
      record.body.codes[ordinal], record.id.key, stored_filing(cluster_.running(), record.id).word_of(ordinal));
  // A peer that died while the acknowledgement travelled may have had it.
  const size_t copies = std::ranges::count_if(cluster_.peers(), [&](Peer& peer) {
    return peer.up() ? peer.node->store().find_posting(word, {record.id.key, ordinal}).has_value()
                     : peer.harmed_at >= world_.now() - search::Publisher::kTimeLimit;
  });
  if (copies < kPromisedCopies) {
    wrong_answers_.push_back(fmt::format("{} was acknowledged with {} copies of a posting", record.id.text(), copies));
  }
}

void Traffic::check_busy(const search::Failure& failure, Request& request) {
  request.was_refused = failure.message.find("; try again shortly") != std::string::npos;
  if (failure.kind != search::Failure::Kind::busy) {
    wrong_answers_.push_back("a request failed with other than busy: " + failure.message);
  }
}

}  // namespace mosaic::simulator
