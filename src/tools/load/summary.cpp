#include "tools/load/summary.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

namespace mosaic::tools::load {
namespace {

using nlohmann::json;

constexpr std::array<const char*, 5> kRequestKinds{"search", "famous", "publish", "remove", "audit"};
constexpr double kMebibyte = 1 << 20;

double ratio(double part, double whole) { return part / whole; }

uint64_t count_answered(const Tally& tally, const std::string& kind) {
  return tally.waits_of(kind + ".complete").count() + tally.waits_of(kind + ".partial").count();
}

uint64_t count_answered_searches(const Tally& tally) {
  return count_answered(tally, "search") + count_answered(tally, "famous");
}

json summarize_requests(const Tally& tally, const std::string& kind, double seconds) {
  const uint64_t sent = tally.count(kind + ".sent");
  const Histogram& complete = tally.waits_of(kind + ".complete");
  Histogram answered = tally.waits_of(kind + ".partial");
  const uint64_t partial = answered.count();
  answered.merge(complete);
  return {{"sent", sent},
          {"per_second", ratio(sent, seconds)},
          {"complete", complete.count()},
          {"partial", partial},
          {"busy", tally.count(kind + ".busy")},
          {"unanswered", tally.count(kind + ".unanswered")},
          {"complete_share", ratio(complete.count(), sent)},
          {"p50_ms", answered.percentile_ms(50)},
          {"p99_ms", answered.percentile_ms(99)},
          {"p999_ms", answered.percentile_ms(99.9)},
          {"max_ms", answered.percentile_ms(100)},
          {"p99_complete_ms", complete.percentile_ms(99, sent - complete.count())}};
}

json summarize_share(const Tally& tally, const std::string& kind, const char* outcome) {
  const uint64_t asked = tally.count(kind + ".asked");
  return {{"asked", asked}, {"share", ratio(tally.count(kind + "." + outcome), asked)}};
}

json summarize_peers(const Report& report, const Tally& total) {
  PeerUsage sums;
  PeerUsage largest;
  for (const auto& [peer, usage] : report.peers) {
    for (const auto& [metric, value] : usage) {
      sums[metric] += value;
      largest[metric] = std::max(largest[metric], value);
    }
  }
  const auto peers = static_cast<double>(report.peers.size());
  const auto busiest_over_mean = [&](const char* metric) { return ratio(largest[metric], sums[metric] / peers); };
  const auto cost_of_one = [&](double among) -> json {
    return {{"cpu_ms", ratio(1000 * sums["process_cpu_seconds_total"], among)},
            {"datagrams", ratio(sums["mosaic_datagrams_sent_total"], among)},
            {"bytes", ratio(sums["mosaic_bytes_sent_total"], among)},
            {"postings_scanned", ratio(sums["mosaic_postings_scanned_total"], among)}};
  };

  json summary{{"measured", report.peers.size()},
               {"unmeasured", report.unmeasured_peers},
               {"records_per_search", ratio(sums["mosaic_candidates_read_total"], count_answered_searches(total))},
               {"most_private_mib", largest["mosaic_private_memory_bytes"] / kMebibyte},
               {"busiest_over_mean",
                {{"cpu", busiest_over_mean("process_cpu_seconds_total")},
                 {"lookups", busiest_over_mean("mosaic_lookups_served_total")},
                 {"postings", busiest_over_mean("mosaic_postings_stored")}}},
               {"cost_per", {{"peer_second", cost_of_one(peers * report.measured_seconds)}}}};
  // Counters cannot tell which kind of request caused a cost, so only a run of one kind can name it.
  uint64_t requests = 0;
  std::string unit = "request";
  for (const std::string kind : kRequestKinds) {
    if (const uint64_t sent = total.count(kind + ".sent"); sent > 0) {
      unit = requests == 0 ? kind : "request";
      requests += count_answered(total, kind);
    }
  }
  if (requests > 0) {
    summary["cost_per"][unit] = cost_of_one(requests);
  }
  summary["metric_sums"] = sums;
  return summary;
}

// A figure that is missing or endless prints as a dash.
std::string figure(const json& value, int decimals = 2, double factor = 1) {
  const bool finite = value.is_number() && std::isfinite(value.get<double>());
  return finite ? fmt::format("{:.{}f}", value.get<double>() * factor, decimals) : "-";
}

std::string percent(const json& share) { return figure(share, 2, 100) + "%"; }

std::string requests_text(const json& summary) {
  constexpr auto kRow = "{:8}{:>9}{:>9}{:>10}{:>9}{:>9}{:>11}{:>9}{:>9}{:>10}{:>9}\n";
  std::string text = fmt::format(kRow, "", "sent", "a second", "complete", "partial", "busy", "unanswered", "p50 ms",
                                 "p99 ms", "p99.9 ms", "max ms");
  for (const char* kind : kRequestKinds) {
    if (const json& row = summary[kind]; row["sent"] > 0) {
      const auto share = [&](const char* outcome) { return percent(ratio(row[outcome], row["sent"])); };
      text += fmt::format(kRow, kind, figure(row["sent"], 0), figure(row["per_second"], 1), share("complete"),
                          share("partial"), share("busy"), share("unanswered"), figure(row["p50_ms"]),
                          figure(row["p99_ms"]), figure(row["p999_ms"]), figure(row["max_ms"]));
    }
  }
  return text;
}

std::string searches_text(const json& summary) {
  const auto share = [](const json& of) {
    return of["asked"] == 0 ? "not asked" : fmt::format("{} of {}", percent(of["share"]), figure(of["asked"], 0));
  };
  return fmt::format("search p99, if only complete answers count: {} ms\n",
                     figure(summary["search"]["p99_complete_ms"])) +
         fmt::format("recall@1: easy {}, hard {}; false alarms: {}\n", share(summary["recall"]["easy"]),
                     share(summary["recall"]["hard"]), share(summary["false_alarms"])) +
         fmt::format("words a search: {} looked up, {} pruned\n", figure(summary["words_per_search"]["looked_up"], 1),
                     figure(summary["words_per_search"]["pruned"], 1));
}

std::string peers_text(const json& peers) {
  std::string text;
  for (const auto& [unit, cost] : peers["cost_per"].items()) {
    text += fmt::format("per {}: {} ms CPU, {} datagrams, {} bytes, {} postings scanned\n",
                        unit == "peer_second" ? "peer and second" : unit, figure(cost["cpu_ms"], 3),
                        figure(cost["datagrams"], 1), figure(cost["bytes"], 0), figure(cost["postings_scanned"], 0));
  }
  if (const std::string records = figure(peers["records_per_search"], 1); records != "-") {
    text += fmt::format("records read by a search: {}\n", records);
  }
  const json& balance = peers["busiest_over_mean"];
  return text + fmt::format(
                    "{} peers ({} more unmeasured); busiest over mean: CPU {}, lookups {}, postings {}; "
                    "most private memory {} MiB\n",
                    figure(peers["measured"], 0), figure(peers["unmeasured"], 0), figure(balance["cpu"]),
                    figure(balance["lookups"]), figure(balance["postings"]), figure(peers["most_private_mib"], 1));
}

}  // namespace

json summarize(const Report& report) {
  const Tally total = report.total();
  const uint64_t answers = count_answered_searches(total);
  json summary{
      {"seconds", report.seconds},
      {"wrong_answers", report.wrong_answers},
      {"given_up", report.given_up},
      {"first_problems", report.first_problems},
      {"checked", {{"found", report.checked_found}, {"gone", report.checked_gone}, {"audited", report.checked_copies}}},
      {"recall",
       {{"easy", summarize_share(total, "easy", "found")}, {"hard", summarize_share(total, "hard", "found")}}},
      {"false_alarms", summarize_share(total, "unrelated", "alarm")},
      {"words_per_search",
       {{"looked_up", ratio(total.count("words.looked_up"), answers)},
        {"pruned", ratio(total.count("words.pruned"), answers)}}},
      {"generator_late_p99_ms", total.waits_of("generator.late").percentile_ms(99)},
      {"peers", summarize_peers(report, total)},
      {"timeline", json::array()}};
  for (const char* kind : kRequestKinds) {
    summary[kind] = summarize_requests(total, kind, report.seconds);
  }
  for (const Tally& second : report.timeline) {
    summary["timeline"].push_back(
        {{"search", summarize_requests(second, "search", 1)}, {"publish", summarize_requests(second, "publish", 1)}});
  }
  return summary;
}

std::string summary_text(const json& summary) {
  std::string text = requests_text(summary);
  if (summary["search"]["sent"] > 0) {
    text += searches_text(summary);
  }
  if (summary["peers"]["measured"] > 0) {
    text += peers_text(summary["peers"]);
  }
  text += fmt::format("{} s; the generator sent late by {} ms at p99\n", figure(summary["seconds"], 1),
                      figure(summary["generator_late_p99_ms"]));
  text += fmt::format("checked: {} found, {} gone, {} audited; wrong answers: {}; given up: {}\n",
                      figure(summary["checked"]["found"], 0), figure(summary["checked"]["gone"], 0),
                      figure(summary["checked"]["audited"], 0), figure(summary["wrong_answers"], 0),
                      figure(summary["given_up"], 0));
  for (const json& problem : summary["first_problems"]) {
    text += fmt::format("  {}\n", problem.get<std::string>());
  }
  return text;
}

std::string timeline_text(const json& summary) {
  constexpr auto kColumns = "{:>11}{:>8}{:>7}{:>11}{:>9}{:>9}";
  std::string text = "second";
  for (const char* kind : {"searches", "publishes"}) {
    text += fmt::format(kColumns, kind, "partial", "busy", "unanswered", "p50 ms", "p99 ms");
  }
  size_t second = 0;
  for (const json& row : summary["timeline"]) {
    text += fmt::format("\n{:6}", second++);
    for (const char* kind : {"search", "publish"}) {
      const json& of = row[kind];
      text += fmt::format(kColumns, figure(of["sent"], 0), figure(of["partial"], 0), figure(of["busy"], 0),
                          figure(of["unanswered"], 0), figure(of["p50_ms"]), figure(of["p99_ms"]));
    }
  }
  return text + "\n";
}

}  // namespace mosaic::tools::load
