#include "app/client/peer_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "app/client/readiness.h"
#include "app/client/token.h"
#include "app/peer/addresses.h"
#include "runtime/clock.h"

namespace mosaic::app::client {
namespace {

constexpr auto kFirstPause = 100ms;
constexpr auto kLongestPause = 2000ms;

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
      http_(users_token(is_this_machine(url_.address))) {}

bool PeerClient::answers() {
  return http_.fetch_now(url_, readiness_request()).failure == ClientResponse::Failure::none;
}

std::string PeerClient::fetch(const ClientRequest& request) {
  const auto deadline = [this, began = SteadyClock::now()] {
    return (progress_ != nullptr ? std::max(began, progress_->load()) : began) +
           std::chrono::duration<double>(options_.patience_s);
  };
  was_repeated_ = false;
  ClientResponse response = http_.fetch_now(url_, request);
  for (auto pause = kFirstPause; response.busy() && SteadyClock::now() + pause < deadline();
       pause = std::min(2 * pause, kLongestPause)) {
    std::this_thread::sleep_for(pause);
    was_repeated_ = true;
    response = http_.fetch_now(url_, request);
  }
  if (response.ok()) {
    return std::move(response.body);
  }
  if (response.failure != ClientResponse::Failure::none) {
    throw std::runtime_error(fmt::format("no answer from {} ({}). Is a peer running there? Choose one with --peer URL",
                                         options_.url, response.body));
  }
  const Json error = Json::parse(response.body, nullptr, false);
  if (!error.contains("error") || !error.contains("message")) {
    throw std::runtime_error(
        fmt::format("{} answered {}, and not as a Mosaic peer does", options_.url, response.status));
  }
  const std::string code = error["error"];
  const std::string message = error["message"];
  if (code == "busy") {
    throw std::runtime_error(fmt::format("the network is still busy after {} s: {}", options_.patience_s, message));
  }
  if (code == "unauthorized") {
    throw std::runtime_error(
        fmt::format("{} wants its token; set MOSAIC_TOKEN to it. It said: {}", options_.url, message));
  }
  throw Rejected(code, message);
}

Json PeerClient::call(const ClientRequest& request) {
  Json answer = Json::parse(fetch(request), nullptr, false);
  if (!answer.is_object()) {
    throw std::runtime_error(fmt::format("{} does not answer as a Mosaic peer does", options_.url));
  }
  return answer;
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

Json PeerClient::removed_listings(const std::string& name) { return all_pages({{"name", name}, {"removed", true}}); }

Json PeerClient::all_pages(std::vector<Parameter> parameters) {
  parameters.emplace_back("after", std::nullopt);
  std::vector<Json> all;
  do {
    const Json page = get(with_parameters("/v1/listings", parameters));
    all.insert(all.end(), page.at("listings").begin(), page.at("listings").end());
    parameters.back() = {"after", page.at("next").get<std::string>()};
  } while (parameters.back().value);
  std::ranges::sort(
      all, [](const Json& a, const Json& b) { return std::tie(a["name"], a["id"]) < std::tie(b["name"], b["id"]); });
  return all;
}

}  // namespace mosaic::app::client
