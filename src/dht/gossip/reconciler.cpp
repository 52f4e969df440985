#include "dht/gossip/reconciler.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "dht/routing_methods.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr Duration kCallTimeout = 4s;
constexpr size_t kBulkFacts = 256;
constexpr size_t kMostHeldBack = 4096;
constexpr size_t kMaxSlicesPerFetch = 256;
constexpr size_t kMaxHashesPerFetch = 2048;
// A reply takes no further slice once it is this long.
constexpr size_t kFetchedBytes = size_t{64} * 1024;
// A slice that is larger still is cut short, and later pulls bring the rest.
constexpr size_t kMaxFetchedBytes = transport::kMaxMessageBytes - (2 * kMaxFactBytes);

// These keep a pull to a few hundredths of a core.
constexpr Duration kRestForEachHash = 10us;
constexpr Duration kRestForEachFact = 30us;
constexpr size_t kFactsBetweenRests = 256;
constexpr Duration kLongestSavings = 5min;

Range places_of(uint32_t slice) { return {Key{uint64_t{slice} << (64 - kSliceDepth)}, kSliceDepth}; }

}  // namespace

Reconciler::Reconciler(Clock& clock, transport::Rpc& rpc, FactStore& facts) : clock_(clock), rpc_(rpc), facts_(facts) {
  rpc.serve(kFetchMethod, [this](const transport::Request& request) {
    if (wire::Fetch fetch; fetch.ParseFromString(request.body)) {
      request.reply((facts_.topic(fetch.topic()) != nullptr ? answer(fetch) : wire::Fetched()).SerializeAsString());
    }
  });
}

Task<bool> Reconciler::pull(transport::Contact source, Topics topics, uint32_t allowance) {
  bool complete = true;
  for (uint32_t topic = 0; topic < kTopicCount && complete; ++topic) {
    if (topics[topic] && facts_.topic(topic) != nullptr) {
      complete = co_await pull_topic(source, topic, allowance);
    }
    if (std::exchange(facts_[topic].in_bulk, false)) {
      facts_[topic].log.cut();
    }
  }
  co_return complete;
}

Task<bool> Reconciler::pull_topic(transport::Contact source, uint32_t topic, uint32_t allowance) {
  Shelf& shelf = facts_[topic];
  wire::Fetch request;
  request.set_topic(topic);
  request.set_digest(hash64(bytes_of(shelf.digests)));
  const auto compared = co_await rpc_.ask<wire::Fetched>(source, kFetchMethod, request, kCallTimeout);
  if (!compared || static_cast<size_t>(compared->digests_size()) != kSlices) {
    co_return compared.has_value();
  }
  std::vector<int> slices;
  for (int slice = 0; slice < compared->digests_size(); ++slice) {
    if (compared->digests(slice) != shelf.digests.at(slice)) {
      slices.push_back(slice);
    }
  }
  size_t gained = 0;
  for (size_t next = 0, count = kMaxSlicesPerFetch; next < slices.size();) {
    request.clear_slices();
    size_t hashes = 0;
    for (size_t i = next; i < std::min(slices.size(), next + count) && hashes < kMaxHashesPerFetch; ++i) {
      wire::Fetch::Slice& slice = *request.add_slices();
      slice.set_index(slices[i]);
      // A slice that looks empty is still fetched, for the tombstones that digests leave out.
      if (compared->digests(slices[i]) != 0) {
        shelf.topic->scan(places_of(slices[i]), [&](std::string_view fact) { slice.add_known(short_hash(fact)); });
        hashes += slice.known_size();
      }
    }
    const auto reply = co_await rpc_.ask<wire::Fetched>(source, kFetchMethod, request, kCallTimeout);
    if (!reply || reply->slices_done() == 0) {
      co_return false;
    }
    size_t merged = 0;
    for (std::string_view facts = reply->facts(); !facts.empty();) {
      if (merged > 0 && allowance != 0) {
        co_await Sleep(clock_, kRestForEachFact * merged);
      }
      const size_t before = shelf.count + facts_.held_back();
      const uint64_t received = facts_.received();
      facts_.hear(take_facts(facts, kFactsBetweenRests), {source});
      merged = facts_.received() - received;
      gained += std::max(shelf.count + facts_.held_back(), before) - before;
      shelf.in_bulk |= gained > std::max(kBulkFacts, shelf.count / 2);
    }
    next += reply->slices_done();
    co_await wait_until_held_back(next < slices.size() ? kMostHeldBack : gained > 0 ? 0 : SIZE_MAX);
    count = std::min(kMaxSlicesPerFetch, size_t{2} * reply->slices_done());
    if (allowance != 0) {
      const size_t bytes = facts_.is_filling(topic) ? 0 : request.ByteSizeLong() + reply->facts().size();
      budget_.spend(bytes, allowance, clock_.now() - kLongestSavings);
      const Duration rest = (kRestForEachFact * merged) + (kRestForEachHash * hashes) + rest_in_bulk(rpc_);
      co_await Sleep(clock_, std::max<Duration>(rest, bytes > 0 ? budget_.paid_at - clock_.now() : 0s));
    }
  }
  co_return true;
}

Task<> Reconciler::wait_until_held_back(size_t most) {
  for (Duration pause = 1ms; facts_.held_back() > most && pause < kCallTimeout / 2; pause *= 2) {
    co_await Sleep(clock_, pause);
  }
}

wire::Fetched Reconciler::answer(wire::Fetch& request) {
  const Shelf& shelf = facts_[request.topic()];
  wire::Fetched reply;
  if (request.slices().empty() && request.digest() != hash64(bytes_of(shelf.digests))) {
    reply.mutable_digests()->Add(shelf.digests.begin(), shelf.digests.end());
  }
  std::string& out = *reply.mutable_facts();
  for (wire::Fetch::Slice& slice : *request.mutable_slices()) {
    if (slice.index() >= kSlices || out.size() >= kFetchedBytes) {
      break;
    }
    auto& known = *slice.mutable_known();
    std::sort(known.begin(), known.end());
    shelf.topic->scan(places_of(slice.index()), [&](std::string_view fact) {
      if (out.size() < kMaxFetchedBytes && !std::binary_search(known.begin(), known.end(), short_hash(fact))) {
        pack_fact(out, static_cast<TopicId>(request.topic()), fact);
      }
    });
    reply.set_slices_done(reply.slices_done() + 1);
  }
  return reply;
}

}  // namespace mosaic::dht
