#include "dht/gossip/reconciler.h"

#include <algorithm>
#include <string>
#include <utility>

#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr Duration kCallTimeout = 4s;
constexpr size_t kBulkFacts = 256;
constexpr size_t kMaxLeavesPerFetch = 256;
constexpr size_t kMaxHashesPerFetch = 2048;
// A reply takes no further leaf once it is this long.
constexpr size_t kFetchedBytes = size_t{64} * 1024;
// A leaf that is larger still is cut short, and later pulls bring the rest.
constexpr size_t kMaxFetchedBytes = transport::kMaxMessageBytes - (2 * kMaxFactBytes);

// These keep a pull to a few hundredths of a core.
constexpr Duration kRestForEachHash = 10us;
constexpr Duration kRestForEachFact = 30us;
constexpr Duration kLongestSavings = 5min;

}  // namespace

Reconciler::Reconciler(Clock& clock, transport::Rpc& rpc, FactStore& facts) : clock_(clock), rpc_(rpc), facts_(facts) {
  const auto handler = [this](transport::Contact /*from*/, auto request) { return answer(std::move(request)); };
  rpc.answer<wire::Compare>(kCompareMethod, answering_, handler);
  rpc.answer<wire::Fetch>(kFetchMethod, answering_, handler);
}

Task<bool> Reconciler::pull(transport::Contact source, Topics topics) {
  const bool complete = co_await descend(source, topics);
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    if (std::exchange(facts_[topic].in_bulk, false)) {
      facts_[topic].log.cut();
    }
  }
  co_return complete;
}

Task<bool> Reconciler::descend(transport::Contact source, Topics topics) {
  Differences nodes;
  for (uint32_t topic = 0; topic < kTopicCount; ++topic) {
    if (topics[topic] && facts_.topic(topic) != nullptr) {
      nodes.push_back({topic, 0, false});
    }
  }
  while (!nodes.empty() && !DigestTree::is_leaf(nodes.front().node)) {
    std::optional<Differences> children = co_await differing_children(source, std::move(nodes));
    if (!children) {
      co_return false;
    }
    nodes = std::move(*children);
  }
  co_return co_await fetch(source, std::move(nodes));
}

Task<bool> Reconciler::fetch(transport::Contact source, Differences leaves) {
  std::array<size_t, kTopicCount> gained{};
  size_t count = kMaxLeavesPerFetch;
  for (size_t next = 0; next < leaves.size();) {
    const wire::Fetch request = fetch_request(leaves, next, count);
    facts_.counters().bytes_sent += request.ByteSizeLong();
    const auto reply = co_await rpc_.ask<wire::Fetched>(source, kFetchMethod, request, kCallTimeout);
    if (!reply || reply->leaves_done() == 0) {
      co_return false;
    }
    Shelf& shelf = facts_[request.topic()];
    const size_t before = shelf.count;
    Duration rest = kRestForEachFact * facts_.merge(reply->facts(), source.incarnation);
    gained.at(request.topic()) += std::max(shelf.count, before) - before;
    shelf.in_bulk |= gained.at(request.topic()) > std::max(kBulkFacts, shelf.count / 2);
    next += reply->leaves_done();
    count = std::min(kMaxLeavesPerFetch, size_t{2} * reply->leaves_done());
    for (const wire::Fetch::Leaf& leaf : request.leaves()) {
      rest += kRestForEachHash * leaf.known_size();
    }
    if (pace_) {
      co_await Sleep(clock_,
                     pay(*pace_, request.topic(), request.ByteSizeLong() + reply->facts().size(), rest) - clock_.now());
    }
  }
  co_return true;
}

// Returns when the next call may start.
Time Reconciler::pay(Pace pace, uint32_t topic, size_t bytes, Duration rest) {
  const Time rested = clock_.now() + rest + pace.rest_between_calls;
  if (facts_.is_filling(topic)) {
    return rested;
  }
  paid_at_ = std::max(paid_at_, clock_.now() - kLongestSavings) + Duration(1s) * bytes / pace.bytes_per_second;
  return std::max(rested, paid_at_);
}

Task<std::optional<Reconciler::Differences>> Reconciler::differing_children(transport::Contact source,
                                                                            Differences nodes) {
  wire::Compare request;
  for (const Difference& difference : nodes) {
    wire::Compare::Node& node = *request.add_nodes();
    node.set_topic(difference.topic);
    node.set_index(difference.node);
    node.set_digest(facts_[difference.topic].digests.digest(difference.node));
  }
  facts_.counters().bytes_sent += request.ByteSizeLong();
  const auto reply = co_await rpc_.ask<wire::Compared>(source, kCompareMethod, request, kCallTimeout);
  if (!reply || reply->children_size() != request.nodes_size()) {
    co_return std::nullopt;
  }
  Differences children;
  for (int index = 0; index < reply->children_size(); ++index) {
    const Difference& parent = nodes[index];
    ByteReader reader(reply->children(index));
    for (uint32_t offset = 0; offset < DigestTree::kFanOut && !reader.done(); ++offset) {
      const uint32_t child = DigestTree::first_child(parent.node) + offset;
      if (const auto digest = reader.read<uint64_t>(); digest != facts_[parent.topic].digests.digest(child)) {
        children.push_back({parent.topic, child, digest == 0});
      }
    }
  }
  co_return children;
}

wire::Fetch Reconciler::fetch_request(const Differences& leaves, size_t first, size_t count) const {
  const uint32_t topic = leaves[first].topic;
  const size_t end = std::min(leaves.size(), first + count);
  wire::Fetch request;
  request.set_topic(topic);
  size_t hashes = 0;
  for (size_t index = first; index < end && leaves[index].topic == topic && hashes < kMaxHashesPerFetch; ++index) {
    wire::Fetch::Leaf& leaf = *request.add_leaves();
    leaf.set_index(leaves[index].node);
    // A leaf that looks empty is still fetched, for the tombstones that digests leave out.
    if (!leaves[index].empty_at_source) {
      facts_.topic(topic)->scan(DigestTree::places_of(leaf.index()),
                                [&](std::string_view fact) { leaf.add_known(short_hash(fact)); });
      hashes += leaf.known_size();
    }
  }
  return request;
}

Task<wire::Compared> Reconciler::answer(wire::Compare request) const {
  wire::Compared reply;
  if (static_cast<size_t>(request.nodes_size()) > kTopicCount * DigestTree::kFanOut) {
    co_return reply;
  }
  for (const wire::Compare::Node& node : request.nodes()) {
    std::string& children = *reply.add_children();
    if (facts_.topic(node.topic()) != nullptr && node.index() < DigestTree::kFirstLeaf &&
        facts_[node.topic()].digests.digest(node.index()) != node.digest()) {
      children = facts_[node.topic()].digests.children(node.index());
    }
  }
  facts_.counters().bytes_sent += reply.ByteSizeLong();
  co_return reply;
}

Task<wire::Fetched> Reconciler::answer(wire::Fetch request) {
  wire::Fetched reply;
  const Topic* topic = facts_.topic(request.topic());
  std::string& out = *reply.mutable_facts();
  for (wire::Fetch::Leaf& leaf : *request.mutable_leaves()) {
    if (topic == nullptr || !DigestTree::is_leaf(leaf.index()) || out.size() >= kFetchedBytes) {
      break;
    }
    auto& known = *leaf.mutable_known();
    std::sort(known.begin(), known.end());
    topic->scan(DigestTree::places_of(leaf.index()), [&](std::string_view fact) {
      if (out.size() < kMaxFetchedBytes && !std::binary_search(known.begin(), known.end(), short_hash(fact))) {
        pack_fact(out, static_cast<TopicId>(request.topic()), fact);
      }
    });
    reply.set_leaves_done(reply.leaves_done() + 1);
  }
  facts_.counters().bytes_sent += out.size();
  co_return reply;
}

}  // namespace mosaic::dht
