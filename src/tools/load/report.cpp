#include "tools/load/report.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace mosaic::tools::load {
namespace {

constexpr int kFormatVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, buckets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, counts, waits)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Report, seconds, timeline, checked_found, checked_gone, checked_copies,
                                                wrong_answers, given_up, first_problems, peers, unmeasured_peers,
                                                measured_seconds, published, removed)

void Tally::merge(const Tally& other) {
  for (const auto& [key, count] : other.counts) {
    counts[key] += count;
  }
  for (const auto& [key, histogram] : other.waits) {
    waits[key].merge(histogram);
  }
}

uint64_t Tally::count(const std::string& key) const {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

const Histogram& Tally::waits_of(const std::string& key) const {
  static const Histogram kNone;
  const auto found = waits.find(key);
  return found == waits.end() ? kNone : found->second;
}

Report Report::from_json(const nlohmann::json& json) {
  if (json.at("version") != kFormatVersion) {
    throw std::runtime_error("it is from another version of Mosaic");
  }
  return json.get<Report>();
}

std::string Report::text() const {
  nlohmann::json json = *this;
  json["version"] = kFormatVersion;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void Report::merge(const Report& other) {
  seconds = std::max(seconds, other.seconds);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t second = 0; second < other.timeline.size(); ++second) {
    timeline[second].merge(other.timeline[second]);
  }
  peers.insert(other.peers.begin(), other.peers.end());
  unmeasured_peers += other.unmeasured_peers;
  measured_seconds = std::max(measured_seconds, other.measured_seconds);
  published.insert(published.end(), other.published.begin(), other.published.end());
  removed.insert(removed.end(), other.removed.begin(), other.removed.end());
  merge_checks(other);
}

void Report::merge_checks(const Report& other) {
  checked_found += other.checked_found;
  checked_gone += other.checked_gone;
  checked_copies += other.checked_copies;
  wrong_answers += other.wrong_answers;
  given_up += other.given_up;
  for (const std::string& problem : other.first_problems) {
    note_problem(problem);
  }
}

Tally Report::total() const {
  Tally total;
  for (const Tally& second : timeline) {
    total.merge(second);
  }
  return total;
}

void Report::note_problem(const std::string& problem) {
  if (first_problems.size() < kMaxProblemsKept) {
    first_problems.push_back(problem);
  }
}

}  // namespace mosaic::tools::load
