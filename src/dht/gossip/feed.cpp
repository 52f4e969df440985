#include "dht/gossip/feed.h"

#include <algorithm>
#include <utility>

namespace mosaic::dht {
namespace {

// Either takes the receiver about a millisecond.
constexpr size_t kFactsInAMessage = 512;
constexpr size_t kBytesInAMessage = size_t{48} * 1024;
// Enough for the routes of a lost machine to pass at once.
constexpr double kSecondsOfCredit = 10;
// Enough for the news that follows a change in what is popular.
constexpr double kSecondsOfReserve = 180;

}  // namespace

struct Feed::Room {
  size_t facts = kFactsInAMessage;
  bool used_up = false;
};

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

void Feed::withhold(wire::News& news) const {
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    wire::News::Span& span = *news.add_spans();
    span.set_from(told_.at(topic));
    span.set_to(told_.at(topic));
    span.set_heard(heard_.at(topic));
  }
}

void Feed::earn(Time now) {
  const double most_credit = kSecondsOfCredit * allowance_;
  const double most_reserve = kSecondsOfReserve * allowance_;
  if (earned_at_ == Time::min()) {
    credit_bytes_ = allowance_;
    reserve_bytes_ = most_reserve;
  } else {
    credit_bytes_ += std::chrono::duration<double>(now - earned_at_).count() * allowance_;
  }
  reserve_bytes_ = std::min(reserve_bytes_ + std::max(credit_bytes_ - most_credit, 0.0), most_reserve);
  credit_bytes_ = std::min(credit_bytes_, most_credit);
  earned_at_ = now;
}

bool Feed::tell(FactStore& facts, Time now, wire::News& news) {
  if (allowance_ != 0) {
    earn(now);
  }
  withhold(news);
  Room room;
  for (size_t turn = 0; turn < kTopicCount; ++turn) {
    const size_t topic = (first_topic_ + turn) % kTopicCount;
    Shelf& shelf = facts[topic];
    uint64_t& told = told_.at(topic);
    wire::News::Span& span = *news.mutable_spans(static_cast<int>(topic));
    if (!shelf.log.reaches(told)) {
      told = shelf.log.end();
      span.set_from(told);
      span.set_skipped(true);
    } else if (!shelf.in_bulk) {
      pack(shelf, topic, room, *news.mutable_facts());
      news.set_is_behind(news.is_behind() || told < shelf.log.end());
    }
    span.set_to(told);
  }
  first_topic_ = (first_topic_ + 1) % kTopicCount;
  return room.used_up;
}

void Feed::pack(Shelf& shelf, size_t topic, Room& room, std::string& out) {
  const NewsLog::Item* item = nullptr;
  const Topic::Visitor take = [&](std::string_view fact) {
    // A table with a hole is worse than a stale one, so what has replaced a filling fact goes in its turn.
    if ((item->fills || short_hash(fact) == item->hash) && out.size() < 2 * kBytesInAMessage) {
      pack_fact(out, static_cast<TopicId>(topic), fact);
    }
  };
  for (uint64_t& told = told_.at(topic); told < shelf.log.end(); ++told) {
    item = &shelf.log.at(told);
    if (item->source == source_tag(run_)) {
      continue;
    }
    const bool is_charged = allowance_ != 0 && !item->fills;
    const bool has_reserve = shelf.topic->is_urgent() && reserve_bytes_ > 0;
    double& purse = has_reserve ? reserve_bytes_ : credit_bytes_;
    if (is_charged && purse <= 0) {
      return;
    }
    if (room.facts == 0 || out.size() >= kBytesInAMessage) {
      room.used_up = true;
      return;
    }
    --room.facts;
    const size_t before = out.size();
    shelf.topic->recall(item->place, take);
    purse -= is_charged ? static_cast<double>(out.size() - before) : 0;
  }
}

Topics Feed::hear(FactStore& facts, const wire::News& news) {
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
  facts.merge(news.facts(), run_);
  return missed;
}

void Feed::resume(const wire::News& news) {
  for (size_t topic = 0; topic < std::min<size_t>(kTopicCount, news.spans_size()); ++topic) {
    told_.at(topic) = news.spans(static_cast<int>(topic)).heard();
  }
}

}  // namespace mosaic::dht
