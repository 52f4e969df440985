// What a load generator saw, in a form that adds up across threads and machines.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "tools/load/histogram.h"

namespace mosaic::tools::load {

// Keys are a kind of request ("search", "famous", "publish", "remove", "audit") or of query ("easy", "hard",
// "unrelated"), a dot, and what became of it.
struct Tally {
  void merge(const Tally& other);
  uint64_t count(const std::string& key) const;
  const Histogram& waits_of(const std::string& key) const;

  std::map<std::string, uint64_t> counts;
  std::map<std::string, Histogram> waits;
};

// A peer's metrics by name: for a counter its growth during the run, and for a gauge its last value.
using PeerUsage = std::map<std::string, double>;

struct Report {
  static constexpr size_t kMaxProblemsKept = 20;

  // Throws nlohmann::json::exception or std::runtime_error.
  static Report from_json(const nlohmann::json& json);
  // As JSON.
  std::string text() const;

  // For reports of the same period. A peer that both measured counts once.
  void merge(const Report& other);
  // Takes only the verdicts of a later pass, so that its waits and costs do not blur ours.
  void merge_checks(const Report& other);
  Tally total() const;
  void note_problem(const std::string& problem);
  bool passed() const { return wrong_answers == 0 && given_up == 0; }

  double seconds = 0;
  // By the second in which a request was due.
  std::vector<Tally> timeline;
  // Times that an image had to be on top, absent, or stored three times, and was.
  uint64_t checked_found = 0;
  uint64_t checked_gone = 0;
  uint64_t checked_copies = 0;
  uint64_t wrong_answers = 0;
  // Requests that had to succeed, and did not in the time allowed.
  uint64_t given_up = 0;
  std::vector<std::string> first_problems;
  // Those that could be measured at both ends of the run.
  std::map<std::string, PeerUsage> peers;
  uint64_t unmeasured_peers = 0;
  // Between those two readings. Longer than `seconds` if the last answers were slow.
  double measured_seconds = 0;
  // The numbers of the new images whose last write was acknowledged. Empty until the run has ended.
  std::vector<uint64_t> published;
  std::vector<uint64_t> removed;
};

}  // namespace mosaic::tools::load
