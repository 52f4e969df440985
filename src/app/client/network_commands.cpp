#include "app/client/network_commands.h"

#include <fmt/core.h>

#include <CLI/Error.hpp>
#include <fstream>
#include <sstream>

#include "app/client/draft.h"
#include "app/client/output.h"
#include "index/vocabulary/vocabulary_file.h"
#include "runtime/clock.h"

namespace mosaic::app::client {
namespace {

// A little over what a peer allows itself.
constexpr auto kOperationTimeout = 11min;
// Any command exits with 1 if it gets no answer.
constexpr int kExitDegraded = 2;
constexpr int kExitUnavailable = 3;

ClientRequest operation(const char* target) {
  return {.method = "POST", .target = target, .timeout = kOperationTimeout};
}

std::string megabytes(const Json& bytes) { return fmt::format("{:.1f} MB", bytes.get<double>() / 1e6); }

std::string joined(const Json& values) {
  std::string text;
  for (const Json& value : values) {
    text += (text.empty() ? "" : " ") + shown(value);
  }
  return text;
}

std::string describe_status(Json status) {
  std::string text;
  const auto line = [&](const char* heading, const std::string& value) {
    text += fmt::format("{:<13}{}\n", heading, value);
  };
  Json& words = status["vocabulary"];
  Json& stored = status["stored"];
  line("health", shown(status["health"]["state"]));
  for (const Json& reason : status["health"]["reasons"]) {
    line("", shown(reason));
  }
  line("state", shown(status["state"]));
  line("peer", fmt::format("{} at {}, on machine {}{}", shown(status["id"]), shown(status["address"]),
                           shown(status["machine"]), status["client_only"] == true ? ", client only" : ""));
  line("reachability", shown(status["reachability"]["explanation"]));
  if (status["relay"].is_string()) {
    line("relay", shown(status["relay"]));
  }
  line("network", fmt::format("{}; {} in progress here", counted(status["peers"], "peer"),
                              counted(status["repairs_in_progress"], "repair")));
  line("vocabulary", fmt::format("{} after {} and {}; {} in progress here; digest {}", counted(words["words"], "word"),
                                 counted(words["splits"], "split"), counted(words["merges"], "merge"),
                                 shown(words["in_progress"]), shown(words["digest"])));
  line("stored here", fmt::format("{}, {}, {}; room for {} more", counted(stored["images"], "image"),
                                  counted(stored["postings"], "posting"), megabytes(stored["bytes"]),
                                  megabytes(stored["room_bytes"])));
  line("served here", fmt::format("{}, {} scanned", counted(status["served"]["lookups"], "lookup"),
                                  counted(status["served"]["postings_scanned"], "posting")));
  line("publisher", shown(status["publisher"]));
  line("version", shown(status["version"]));
  for (const Json& range : status["ranges"]) {
    line("range", fmt::format("{} epoch {}, {}; serving: {}{}", shown(range["range"]), shown(range["epoch"]),
                              shown(range["role"]), joined(range["serving"]),
                              range["filling"].empty() ? "" : "; filling: " + joined(range["filling"])));
  }
  return text;
}

std::string describe_words(const Json& report) {
  std::string text = fmt::format("{} with {}, according to {} of {}\n", counted(report.at("words"), "word"),
                                 counted(report.at("postings"), "posting"), shown(report.at("peers_answered")),
                                 counted(report.at("peers_asked"), "peer"));
  for (const char* group : {"largest", "busiest", "handovers"}) {
    if (!report.at(group).empty()) {
      text += fmt::format("\n{:<18}{:>10}{:>11}  holders\n", group, "postings", "lookups/s");
    }
    for (const Json& word : report.at(group)) {
      text += fmt::format("{:<18}{:>10}{:>11.1f}  {}", shown(word["word"]), shown(word["postings"]),
                          word["lookups_per_second"].get<double>(), joined(word["holders"]));
      if (const Json handover = word.value("handover", Json()); !handover.is_null()) {
        text += fmt::format("  {} for {}, {:.0f}% done", shown(handover["rule"]), shown(handover["cause"]),
                            100 * handover["progress"].get<double>());
      }
      text += "\n";
    }
  }
  return text;
}

std::string describe_upgrade(const Json& upgrade) {
  const int level = upgrade.at("level");
  std::string text = fmt::format("The network is at level {}. This peer speaks up to level {}.\n", level,
                                 shown(upgrade.at("highest")));
  if (upgrade.at("ready") == 0) {
    return text + "No running holder speaks a later level, so none is behind.\n";
  }
  text += fmt::format("Level {} is spoken by {} of {}.\n", level + 1, shown(upgrade["ready"]),
                      counted(upgrade.at("holders"), "running holder"));
  if (upgrade.contains("obstacle")) {
    text += fmt::format("It cannot open yet. {}\n", shown(upgrade["obstacle"]));
  } else {
    const int minutes = (upgrade.at("grace_seconds").get<int>() / 60) + 1;
    text += fmt::format("It opens in about {}, or at once with --now. After that, no peer can go back.\n",
                        counted(minutes, "minute"));
  }
  if (!upgrade.at("peers").empty()) {
    text += fmt::format("\n{:<18}{:<23}{:<21}machine\n", "behind", "address", "version");
  }
  for (const Json& peer : upgrade["peers"]) {
    text += fmt::format("{:<18}{:<23}{:<21}{}\n", shown(peer.at("id")), shown(peer.at("address")),
                        shown(peer.value("version", Json(peer.at("gone") == true ? "(off)" : "(silent)"))),
                        shown(peer.value("machine", Json(""))));
  }
  return text + (upgrade.value("next", "").empty() ? "" : "and more, which GET /v1/upgrade lists\n");
}

bool is_whole_vocabulary(std::string_view file) {
  return index::read_vocabulary_file(file, [](const index::Plan&) {});
}

}  // namespace

void show_status(const PeerOptions& peer, bool with_ranges) {
  const Json status = PeerClient(peer).call({.target = with_ranges ? "/v1/status?detail=true" : "/v1/status"}, "ready");
  print_answer(peer, status, describe_status(status));
  if (const std::string health = status.value("/health/state"_json_pointer, "healthy"); health != "healthy") {
    throw CLI::RuntimeError(health == "degraded" ? kExitDegraded : kExitUnavailable);
  }
}

void show_words(const PeerOptions& peer, const WordsOptions& options) {
  PeerClient client(peer);
  if (!options.export_to.empty()) {
    const std::string vocabulary = client.download("/v1/vocabulary", "vocabulary", is_whole_vocabulary);
    write_file(options.export_to, vocabulary);
    print_answer(peer, {{"bytes", vocabulary.size()}}, fmt::format("Wrote {}.\n", counted(vocabulary.size(), "byte")));
  } else if (!options.import_from.empty()) {
    std::ostringstream vocabulary;
    vocabulary << std::ifstream(options.import_from, std::ios::binary).rdbuf();
    ClientRequest request = operation("/v1/vocabulary");
    request.content_type = "application/octet-stream";
    request.body = std::move(vocabulary).str();
    const Json answer = client.save(request);
    print_answer(peer, answer, fmt::format("Proposed {}.\n", counted(answer.at("retirements"), "retirement")));
  } else {
    const Json report = client.get(with_parameters("/v1/words", {{"limit", options.limit}}));
    print_answer(peer, report, describe_words(report));
  }
}

void show_upgrade(const PeerOptions& peer, bool open_now) {
  PeerClient client(peer);
  if (open_now) {
    client.call(operation("/v1/upgrade"), "level");
  }
  const Json upgrade = client.call({.target = "/v1/upgrade"}, "level");
  print_answer(peer, upgrade, describe_upgrade(upgrade));
}

void request_leave(const PeerOptions& peer) {
  print_answer(peer, PeerClient(peer).call(operation("/v1/leave"), "left"),
               "The peer has handed over all that it held, and is stopping.\n");
}

void request_recovery(const PeerOptions& peer) {
  PeerClient client(peer);
  Json answer = client.call(operation("/v1/recover"), "ranges");
  if (client.was_repeated()) {
    answer["at_least"] = true;
  }
  print_answer(peer, answer,
               fmt::format("Rebuilt {}{}. {}\n", client.was_repeated() ? "at least " : "",
                           counted(answer.at("ranges").size(), "range"), joined(answer["ranges"])));
  if (const Json absent = answer.value("absent", Json::array()); !absent.empty()) {
    fmt::print(stderr,
               "note: {} took part, and nobody answered at {}. If a folder of those has survived, keep it and start "
               "its peer, with --rejoin if it is turned away\n",
               counted(answer.at("answered").get<size_t>(), "peer"), joined(absent));
  }
  if (!answer["ranges"].empty() || client.was_repeated()) {
    fmt::print(stderr, "note: to put back what was lost, each publisher publishes its folders again\n");
  }
}

}  // namespace mosaic::app::client
