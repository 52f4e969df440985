#include "dht/gossip/feed.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace mosaic::dht {
namespace {

// Either takes the receiver under a millisecond.
constexpr size_t kFactsInAMessage = 512;
// In a large table, a change takes as long as this many additions to one that is being filled.
constexpr size_t kCostOfAChange = 4;
constexpr size_t kBytesInAMessage = size_t{48} * 1024;
// Enough for the routes of a lost machine to pass at once.
constexpr Duration kSavings = 10s;

}  // namespace

void Feed::meet(transport::Incarnation run) {
  if (std::exchange(run_, run) != run) {
    heard_ = {};
  }
}

bool Feed::has_news(FactStore& facts) const {
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    const Shelf& shelf = facts[topic];
    if (shelf.in_bulk) {
      continue;
    }
    if (!shelf.log.reaches(told_.at(topic))) {
      return true;
    }
    for (uint64_t position = told_.at(topic); position < shelf.log.end(); ++position) {
      if (shelf.log.at(position).source != source_tag(run_)) {
        return true;
      }
    }
  }
  return false;
}

bool Feed::has_filling_news(FactStore& facts) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, kTopicCount), [&](size_t topic) {
    const NewsLog& log = facts[topic].log;
    return log.reaches(told_.at(topic)) && told_.at(topic) < log.end() && log.at(told_.at(topic)).fills;
  });
}

void Feed::withhold(wire::News& news) const {
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    wire::News::Span& span = *news.add_spans();
    span.set_from(told_.at(topic));
    span.set_to(told_.at(topic));
    span.set_heard(heard_.at(topic));
  }
}

bool Feed::tell(FactStore& facts, Time now, Duration urgent_savings, wire::News& news) {
  withhold(news);
  std::string& out = *news.mutable_facts();
  size_t room = kFactsInAMessage;
  const auto share = static_cast<uint32_t>(1 + (allowance_ / std::max<size_t>(behind_.count(), 1)));
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    const Shelf& shelf = facts[topic];
    uint64_t& told = told_.at(topic);
    wire::News::Span& span = *news.mutable_spans(static_cast<int>(topic));
    if (!shelf.log.reaches(told)) {
      told = shelf.log.end();
      span.set_from(told);
      span.set_skipped(true);
    }
    for (; told < shelf.log.end() && !shelf.in_bulk && room > 0; ++told) {
      const NewsLog::Item& item = shelf.log.at(told);
      if (item.source == source_tag(run_)) {
        continue;
      }
      const bool is_charged = allowance_ != 0 && !item.fills;
      if (is_charged && budgets_.at(topic).paid_at > now) {
        break;
      }
      const size_t before = out.size();
      const bool abridges = is_charged && item.kinship == Kinship::amendment;
      // A table with a hole is worse than a stale one, so what has replaced a filling fact goes in its turn too.
      const bool is_needed = item.fills || (is_charged && item.kinship == Kinship::basis);
      shelf.topic->recall(item.place, [&](std::string_view fact) {
        if ((is_needed || short_hash(fact) == item.hash) && out.size() < 2 * kBytesInAMessage) {
          pack_fact(out, static_cast<TopicId>(topic), abridges ? shelf.topic->abridge(fact) : fact, abridges);
        }
      });
      room = out.size() < kBytesInAMessage ? room - std::min(room, is_charged ? kCostOfAChange : 1) : 0;
      budgets_.at(topic).spend(is_charged ? out.size() - before : 0, share,
                               now - (shelf.topic->is_urgent() ? urgent_savings : kSavings));
    }
    span.set_to(told);
    behind_[topic] = told < shelf.log.end() && !shelf.in_bulk;
  }
  for (const Address source : out.empty() ? std::vector<Address>() : facts.sources()) {
    news.add_sources(source.packed());
  }
  news.set_is_behind(behind_.any());
  return room == 0;
}

Topics Feed::hear(FactStore& facts, Address from, const wire::News& news) {
  allowance_ = news.allowance();
  Topics missed;
  for (size_t topic = 0; topic < std::min<size_t>(kTopicCount, news.spans_size()); ++topic) {
    const wire::News::Span& span = news.spans(static_cast<int>(topic));
    uint64_t& heard = heard_.at(topic);
    missed[topic] = span.from() > heard && (span.skipped() || heard == 0);
    // Otherwise an earlier message is lost or late, and the other end will go back to it.
    if (missed[topic] || span.from() <= heard) {
      heard = std::max(heard, span.to());
    }
  }
  std::vector<Address> sources;
  std::ranges::transform(news.sources(), std::back_inserter(sources), &Address::unpack);
  return missed | facts.hear(news.facts(), {transport::Contact{from, run_}, sources});
}

void Feed::resume(const wire::News& news) {
  for (size_t topic = 0; topic < std::min<size_t>(kTopicCount, news.spans_size()); ++topic) {
    told_.at(topic) = news.spans(static_cast<int>(topic)).heard();
  }
}

}  // namespace mosaic::dht
