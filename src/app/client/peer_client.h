// Blocking calls to one peer's HTTP interface, for commands.
#pragma once

#include <atomic>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "app/client/http_loop.h"
#include "app/peer/defaults.h"

namespace mosaic::app::client {

using Json = nlohmann::ordered_json;

// One input is unusable, and a command can go on with the next. Every other exception ends the command.
class Rejected : public std::runtime_error {
 public:
  Rejected(std::string error_code, const std::string& message) : runtime_error(message), code(std::move(error_code)) {}

  // One of the interface's error codes.
  std::string code;
};

struct PeerOptions {
  std::string url = "http://" + std::string(kDefaultHttpAddress);
  // For how long `busy` is tried again.
  double patience_s = 60;
  bool json = false;
};

// "path?name=value&...", without the parameters whose value is empty.
std::string with_parameters(std::string path, const std::vector<std::pair<std::string, std::string>>& parameters);

class PeerClient {
 public:
  // When some part of a command last got done, on any thread.
  using Progress = std::atomic<SteadyClock::time_point>;

  // Patience with `busy` starts again whenever `progress` moves, since the peer may be busy with the command itself.
  explicit PeerClient(const PeerOptions& options, const Progress* progress = nullptr);

  // The body of a 200 answer.
  std::string fetch(const ClientRequest& request);
  Json call(const ClientRequest& request);
  Json get(std::string target) { return call({.target = std::move(target)}); }
  // Whether the last call met `busy`. An attempt that was answered so may have taken effect.
  bool was_repeated() const { return was_repeated_; }

  // With an empty name, all of them. With an empty publisher, the peer's own.
  Json listings(const std::string& name, const std::string& publisher = "");

 private:
  const PeerOptions& options_;
  const Progress* progress_;
  Address address_;
  HttpLoop http_;
  bool was_repeated_ = false;
};

}  // namespace mosaic::app::client
