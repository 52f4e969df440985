#include "app/client/peer_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <random>
#include <set>
#include <thread>

#include "app/client/output.h"
#include "app/client/readiness.h"
#include "app/client/token.h"
#include "app/parse_json.h"
#include "app/peer/addresses.h"
#include "runtime/clock.h"

namespace mosaic::app::client {
namespace {

constexpr auto kFirstPause = 100ms;
constexpr auto kLongestPause = 2000ms;
constexpr auto kQuickestFailover = 900ms;

bool is_ordered_write(const ClientRequest& request) {
  const auto is_target = [&](std::string_view route) { return request.target.starts_with(route); };
  return request.method != "GET" && (is_target("/v1/images") || is_target("/v1/listings") || is_target("/v1/notes") ||
                                     is_target("/v1/profile") || is_target("/v1/restore"));
}

// These have a limit but no try's id, since comparing ids needs the ranges that `recover` is to rebuild.
bool is_operation(const ClientRequest& request) {
  constexpr auto kRoutes =
      std::to_array<std::string_view>({"/v1/orders", "/v1/leave", "/v1/recover", "/v1/upgrade", "/v1/vocabulary"});
  return request.method == "POST" && std::ranges::count(kRoutes, request.target) > 0;
}

// A peer refuses, before it does anything, a write that has no limit by its own clock.
bool was_for_other_clocks(const ClientRequest& request, const ClientResponse& response) {
  return response.busy() && !request.not_after.empty() &&
         request.not_after.find(PeerClocks::run_of(response.clock)) == std::string::npos;
}

// A balancer repeats an idempotent request at another peer if the first is silent. That one may yet get it.
bool may_have_failed_over(const ClientRequest& request, const ClientResponse& response, SteadyClock::duration taken) {
  const bool is_suspect = request.not_after.find(',') != std::string::npos
                              ? request.method == "DELETE" || request.method == "PUT"
                              : PeerClocks::run_of(request.not_after) != PeerClocks::run_of(response.clock);
  return is_suspect && taken - response.time_at_peer >= kQuickestFailover;
}

const ClientRequest& clock_request() {
  static const ClientRequest kRequest{.target = "/v1/token"};
  return kRequest;
}

}  // namespace

std::string with_parameters(std::string path, const std::vector<Parameter>& parameters) {
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    if (value) {
      path += fmt::format("{}{}={}", std::exchange(separator, '&'), name, percent_encode(*value));
    }
  }
  return path;
}

PeerClient::PeerClient(const PeerOptions& options, const Progress* progress)
    : options_(options),
      progress_(progress),
      url_(PeerUrl::parse(options.url)),
      http_(options.token.empty() ? users_token(is_this_machine(url_.address)) : options.token) {}

bool PeerClient::answers() {
  return http_.fetch_now(url_, readiness_request()).failure == ClientResponse::Failure::none;
}

ClientResponse PeerClient::exchange(const ClientRequest& request) {
  ClientResponse response = http_.fetch_now(url_, request);
  // A peer answers to every address, but only to the names that it was given. A proxy may lead to another site by its
  // address, so that is used only if the same peer answers there.
  if (response.status == 403 && !url_.host.empty() && !url_.needs_proxy()) {
    const ClientResponse direct = HttpLoop("").fetch_now(url_.address, readiness_request());
    if (!direct.clock.empty() && PeerClocks::run_of(direct.clock) == PeerClocks::run_of(response.clock)) {
      url_.host.clear();
      response = http_.fetch_now(url_, request);
    }
  }
  if (response.failure == ClientResponse::Failure::none) {
    clocks_.note(response.clock, SteadyClock::now());
  }
  return response;
}

ClientResponse PeerClient::try_write(ClientRequest request) {
  if (clocks_.is_stale(SteadyClock::now())) {
    ClientResponse response = exchange(clock_request());
    if (!response.ok()) {
      return response;
    }
    if (response.clock.empty() && Json::accept(response.body)) {
      clocks_.note_none(SteadyClock::now());
    }
  }
  std::random_device random;
  request.try_id = is_operation(request) ? "" : fmt::format("{:08x}{:08x}", random(), random());
  ClientResponse response = write_by_known_clocks(request);
  // Such a refusal says nothing of load, and brings one more clock.
  for (size_t learned = 0; learned < PeerClocks::kMostRuns && was_for_other_clocks(request, response); ++learned) {
    response = write_by_known_clocks(request);
  }
  return response;
}

ClientResponse PeerClient::write_by_known_clocks(ClientRequest& request) {
  const SteadyClock::time_point began = SteadyClock::now();
  const SteadyClock::time_point limit = began + write_time_;
  request.not_after = clocks_.not_after(limit);
  ClientResponse response = exchange(request);
  was_repeated_ |= response.was_sent_twice;
  // An operation need only begin in time.
  if (response.busy() && SteadyClock::now() > (is_operation(request) ? limit + response.time_at_peer : limit)) {
    // The line may be too slow for that time.
    write_time_ = std::min<SteadyClock::duration>(2 * (SteadyClock::now() - began), request.timeout);
  }
  const bool may_be_under_way =
      response.was_sent_twice ||
      (response.clock.empty() ? response.failure != ClientResponse::Failure::not_connected
                              : may_have_failed_over(request, response, SteadyClock::now() - began));
  if (may_be_under_way && !request.not_after.empty()) {
    std::this_thread::sleep_until(limit);
  }
  return response;
}

ClientResponse PeerClient::fetch(const ClientRequest& request) {
  SteadyClock::time_point began = SteadyClock::now();
  const auto deadline = [&] {
    return (progress_ != nullptr ? std::max(began, progress_->load()) : began) +
           std::chrono::duration<double>(options_.patience_s);
  };
  const auto try_once = [&] {
    const SteadyClock::duration allowed = write_time_;
    ClientResponse response =
        is_ordered_write(request) || is_operation(request) ? try_write(request) : exchange(request);
    // A write that was given too little time says nothing of the network. That time has a bound, so this ends.
    began = write_time_ > allowed ? SteadyClock::now() : began;
    return response;
  };
  was_repeated_ = false;
  ClientResponse response = try_once();
  was_repeated_ |= response.was_sent_twice;
  for (auto pause = kFirstPause; response.busy() && SteadyClock::now() + pause < deadline();
       pause = std::min(2 * pause, kLongestPause)) {
    std::this_thread::sleep_for(pause);
    was_repeated_ = true;
    response = try_once();
  }
  if (response.ok()) {
    return response;
  }
  if (response.failure == ClientResponse::Failure::timed_out && progress_ != nullptr && !request.body.empty()) {
    throw CommandError(
        "no_answer",
        fmt::format("no answer from {} in time. If the line to it is slow, give fewer --jobs", options_.url));
  }
  if (response.failure != ClientResponse::Failure::none) {
    throw CommandError("no_answer",
                       fmt::format("no answer from {} ({}). Is a peer running there? Choose one with --peer URL",
                                   options_.url, response.body));
  }
  const Json error = parse_json_or_null(response.body);
  const auto has_text = [&](const char* key) { return error.contains(key) && error[key].is_string(); };
  if (!has_text("error") || !has_text("message")) {
    throw CommandError(response.busy() ? "busy" : "no_answer",
                       fmt::format("{} answered {}, and not as a Mosaic peer does", options_.url, response.status));
  }
  const std::string code = error["error"];
  const std::string message = error["message"];
  if (code == "busy") {
    throw CommandError(code, fmt::format("the network is still busy after {} s: {}", options_.patience_s, message));
  }
  if (code == "unauthorized") {
    throw CommandError(code,
                       fmt::format("{} wants its token; set MOSAIC_TOKEN to it. It said: {}", options_.url, message));
  }
  throw Rejected(code, message);
}

std::string PeerClient::download(std::string target, std::string_view kind, bool (*is_whole)(std::string_view)) {
  ClientResponse response = fetch({.target = std::move(target)});
  if (!is_whole(response.body)) {
    throw CommandError("no_answer", fmt::format("the answer of {} is not a whole {}. A proxy may have cut it off, or "
                                                "sent a page of its own",
                                                options_.url, kind));
  }
  if (response.has_open_end) {
    throw CommandError("no_answer", fmt::format("the answer of {} states no length, so the {} may be cut off. Let the "
                                                "proxy pass on Content-Length",
                                                options_.url, kind));
  }
  return std::move(response.body);
}

Json PeerClient::save(const ClientRequest& request) {
  Json answer = call(request);
  if (answer["saved"] != Json(true)) {
    throw CommandError("no_answer",
                       fmt::format("{} does not answer as a Mosaic peer does, so the write may not be saved. "
                                   "A proxy may have answered, or a peer of an older version",
                                   options_.url));
  }
  answer.erase("saved");
  return answer;
}

Json PeerClient::call(const ClientRequest& request, const char* field) {
  Json answer = parse_json_or_null(fetch(request).body);
  if (!answer.is_object() || (field != nullptr && !answer.contains(field))) {
    throw CommandError("no_answer", fmt::format("{} does not answer as a Mosaic peer does", options_.url));
  }
  return answer;
}

bool PeerClient::is_of_a_network_on_loopback() {
  return is_loopback(url_.address) && get("/v1/status").value("address", "").starts_with("127.");
}

const std::string& PeerClient::publisher() {
  if (publisher_.empty()) {
    publisher_ = get("/v1/status").at("publisher");
  }
  return publisher_;
}

Json PeerClient::listings(const std::string& name, const std::string& publisher) {
  return all_pages({{"name", name}, {"publisher", publisher}});
}

Json PeerClient::listings_named_like(const std::string& name, const std::string& publisher) {
  std::vector<Json> found;
  const std::set<std::string> spellings{name, composed(name), decomposed(name)};
  for (const std::string& spelling : spellings) {
    std::ranges::copy(listings(spelling, publisher), std::back_inserter(found));
  }
  // A typed prefix and a file's name may each have their own spelling.
  if (found.empty() && spellings.size() > 1) {
    std::ranges::copy_if(listings("", publisher), std::back_inserter(found),
                         [&](const Json& listing) { return composed(listing["name"]) == composed(name); });
  }
  return found;
}

Json PeerClient::own_record(const std::string& id, const std::string& name) {
  return get(with_parameters("/v1/images/" + id + "/mine", {{"name", name}}));
}

Json PeerClient::whole_page(const std::string& target) {
  const auto deadline = SteadyClock::now() + std::chrono::duration<double>(options_.patience_s);
  for (auto pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    Json page = call({.target = target}, "listings");
    if (!page.value("partial", false)) {
      return page;
    }
    if (is_partial_ != nullptr) {
      *is_partial_ = true;
      return page;
    }
    if (SteadyClock::now() + pause > deadline) {
      throw CommandError("busy",
                         fmt::format("the catalogue is still being mended after {} s; try again once `mosaic status` "
                                     "says healthy",
                                     options_.patience_s));
    }
    std::this_thread::sleep_for(pause);
  }
}

bool PeerClient::visit_pages(std::vector<Parameter> parameters, const std::function<bool(const Json&)>& visit) {
  parameters.emplace_back("after", std::nullopt);
  do {
    const Json page = whole_page(with_parameters("/v1/listings", parameters));
    if (!std::all_of(page.at("listings").begin(), page.at("listings").end(), visit)) {
      return false;
    }
    parameters.back() = {"after", page.at("next").get<std::string>()};
  } while (parameters.back().value);
  return true;
}

Json PeerClient::all_pages(std::vector<Parameter> parameters) {
  std::vector<Json> all;
  visit_pages(std::move(parameters), [&](const Json& item) {
    all.push_back(item);
    return true;
  });
  std::ranges::sort(
      all, [](const Json& a, const Json& b) { return std::tie(a["name"], a["id"]) < std::tie(b["name"], b["id"]); });
  return all;
}

}  // namespace mosaic::app::client
