#include "tools/load/driver.h"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "runtime/bytes.h"
#include "tools/load/progress.h"

namespace mosaic::tools::load {
namespace {

using Failure = app::ClientResponse::Failure;

constexpr int kPeersTried = 4;
// Past this, a thread counts a request as unanswered without sending it.
constexpr size_t kMaxRequestsInFlight = 4000;
constexpr size_t kBodyBytesQuoted = 200;

app::ClientRequest post(std::string target, const vision::Features& image) {
  return {.method = "POST",
          .target = std::move(target),
          .content_type = "application/x-descriptors",
          .body = std::string(bytes_of_all<vision::Descriptor>(image.descriptors))};
}

std::string listing_name(uint64_t number) { return fmt::format("load-{}", number); }

// Null if there is no such field.
nlohmann::json field(const app::ClientResponse& response, const char* name) {
  auto body = nlohmann::json::parse(response.body, nullptr, false);
  return body.is_object() ? body[name] : nullptr;
}

}  // namespace

Driver::Driver(const LoadContext& context, unsigned thread)
    : context_(context),
      worker_((uint64_t{context.options.shard} * context.options.threads) + thread),
      peer_choice_(worker_),
      http_(context.targets.token()) {}

Tally& Driver::tally(Instant due) {
  if (due < context_.start) {
    return before_start_;
  }
  const auto second = static_cast<size_t>(Seconds(due - context_.start).count());
  report_.timeline.resize(std::max(report_.timeline.size(), second + 1));
  return report_.timeline[second];
}

void Driver::wrong(const std::string& problem) {
  ++report_.wrong_answers;
  report_.note_problem(
      fmt::format("at {:.1f} s: {}", Seconds(app::SteadyClock::now() - context_.start).count(), problem));
}

Task<app::ClientResponse> Driver::send(std::string kind, app::ClientRequest request, Instant due) {
  request.timeout = std::chrono::duration_cast<std::chrono::milliseconds>(Seconds(context_.options.timeout_s));
  ++tally(due).counts[kind + ".sent"];
  tally(due).waits["generator.late"].add(app::SteadyClock::now() - due);

  // As a user would, try another peer if this one is dead. A write that it may have seen is not repeated.
  const bool only_reads = kind != "publish" && kind != "remove";
  app::ClientResponse response{.failure = Failure::not_connected};
  Address peer;
  for (int tried = 0; tried < kPeersTried && http_.running_tasks() <= kMaxRequestsInFlight; ++tried) {
    peer = context_.targets.pick(peer_choice_());
    response = co_await http_.fetch(peer, request);
    if (response.failure != Failure::none) {
      context_.targets.note_failure(peer);
    }
    if (response.failure != Failure::not_connected && !(response.failure == Failure::broken && only_reads)) {
      break;
    }
  }

  if (response.failure != Failure::none) {
    ++tally(due).counts[kind + ".unanswered"];
  } else if (response.busy() && response.has_retry_after) {
    ++tally(due).counts[kind + ".busy"];
    tally(due).waits[kind + ".busy"].add(app::SteadyClock::now() - due);
  } else if (!response.ok() && !(kind == "audit" && response.status == 404)) {
    wrong(fmt::format("{} {} at {} got {} {}", request.method, request.target, peer.text(), response.status,
                      response.body.substr(0, kBodyBytesQuoted)));
  }
  co_return response;
}

Task<std::optional<SearchAnswer>> Driver::search(vision::Features query, Instant due, std::string kind) {
  const DriverOptions& options = context_.options;
  const std::string target = fmt::format("/v1/search?k={}{}{}", options.results_per_search,
                                         options.search_parameters.empty() ? "" : "&", options.search_parameters);
  const app::ClientResponse response = co_await send(kind, post(target, query), due);
  const auto wait = app::SteadyClock::now() - due;
  if (!response.ok()) {
    co_return std::nullopt;
  }
  auto read = read_search_answer(response.body, query.descriptors, options.results_per_search);
  if (const auto* broken = std::get_if<BrokenRule>(&read)) {
    wrong("an answer breaks a rule: " + broken->rule);
    co_return std::nullopt;
  }
  auto& answer = std::get<SearchAnswer>(read);
  Tally& second = tally(due);
  second.waits[kind + (answer.partial ? ".partial" : ".complete")].add(wait);
  second.counts["words.looked_up"] += answer.words_looked_up;
  second.counts["words.pruned"] += answer.words_pruned;
  co_return std::move(answer);
}

WriteOutcome Driver::finish_write(const std::string& kind, const app::ClientResponse& response, Instant due) {
  if (response.ok()) {
    tally(due).waits[kind + ".complete"].add(app::SteadyClock::now() - due);
    return WriteOutcome::acknowledged;
  }
  return response.busy() ? WriteOutcome::busy : WriteOutcome::unanswered;
}

Task<WriteOutcome> Driver::publish(uint64_t number, vision::Features image, search::ImageId id, Instant due) {
  const app::ClientResponse response =
      co_await send("publish", post("/v1/images?name=" + listing_name(number), image), due);
  if (response.ok() && field(response, "id") != id.text()) {
    wrong(fmt::format("image {} has the id {}, but its publish answered {}", number, id.text(), response.body));
  }
  co_return finish_write("publish", response, due);
}

Task<WriteOutcome> Driver::remove(search::ImageId id, bool surely_listed, Instant due) {
  const app::ClientResponse response =
      co_await send("remove", {.method = "DELETE", .target = "/v1/images/" + id.text()}, due);
  if (response.ok() && (field(response, "other_listings") != 0 || (surely_listed && field(response, "removed") != 1))) {
    wrong(fmt::format("removing the only listing of {} answered {}", id.text(), response.body));
  }
  co_return finish_write("remove", response, due);
}

Task<std::optional<uint64_t>> Driver::audit(search::ImageId id) {
  const Instant due = app::SteadyClock::now();
  const app::ClientResponse response = co_await send("audit", {.target = "/v1/images/" + id.text() + "/audit"}, due);
  if (!response.ok() && response.status != 404) {
    co_return std::nullopt;
  }
  tally(due).waits["audit.complete"].add(app::SteadyClock::now() - due);
  const nlohmann::json copies = field(response, "min_copies");
  co_return copies.is_number_unsigned() ? copies.get<uint64_t>() : 0;
}

void Driver::score_copy(Edit edit, uint64_t original, const SearchAnswer& answer, Instant due) {
  const bool found =
      !answer.results.empty() && std::ranges::count(answer.results.front().names, listing_name(original)) > 0;
  ++tally(due).counts[name_of(edit) + ".asked"];
  tally(due).counts[name_of(edit) + ".found"] += found ? 1 : 0;
}

void Driver::score_unrelated(const SearchAnswer& answer, Instant due) {
  ++tally(due).counts["unrelated.asked"];
  tally(due).counts["unrelated.alarm"] +=
      std::ranges::any_of(answer.results, &SearchAnswer::Result::same_picture) ? 1 : 0;
}

void Driver::expect_on_top(uint64_t number, search::ImageId id, const char* query, const SearchAnswer& answer) {
  if (answer.has_on_top(id)) {
    ++report_.checked_found;
  } else if (!answer.partial) {
    wrong(fmt::format("published image {} ({}) is not top for {}, in a complete answer of {} results", number,
                      id.text(), query, answer.results.size()));
  }
}

Report drive(const LoadContext& context, const std::function<void(Driver&, unsigned)>& work) {
  std::map<std::string, PeerUsage> before;
  const bool starts_later = app::SteadyClock::now() < context.start;
  if (!starts_later) {
    before = context.targets.read_metrics();
  }
  std::vector<std::future<Report>> threads;
  threads.reserve(context.options.threads);
  for (unsigned thread = 0; thread < context.options.threads; ++thread) {
    threads.push_back(std::async(std::launch::async, [&context, &work, thread] {
      Driver driver(context, thread);
      work(driver, thread);
      return std::move(driver.report());
    }));
  }
  if (starts_later) {
    while (app::SteadyClock::now() < context.start && !asked_to_stop()) {
      std::this_thread::sleep_until(std::min(context.start, after(app::SteadyClock::now(), 1)));
    }
    before = context.targets.read_metrics();
  }

  Report report;
  for (auto& thread : threads) {
    report.merge(thread.get());
  }
  report.measured_seconds = std::max(Seconds(app::SteadyClock::now() - context.start).count(), 0.0);
  if (report.seconds == 0) {
    report.seconds = report.measured_seconds;
  }
  record_usage(before, context.targets.read_metrics(), report);
  return report;
}

}  // namespace mosaic::tools::load
