// Blocking calls to one peer's HTTP interface, for commands.
#pragma once

#include <atomic>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "app/client/http_loop.h"
#include "app/client/peer_clocks.h"
#include "app/peer/defaults.h"

namespace mosaic::app::client {

using Json = nlohmann::ordered_json;

class CommandError : public std::runtime_error {
 public:
  CommandError(std::string error_code, const std::string& message)
      : runtime_error(message), code(std::move(error_code)) {}

  // One of the interface's error codes, or "no_answer".
  std::string code;
};

// One input is unusable, and a command can go on with the next. Every other exception ends the command.
class Rejected : public CommandError {
 public:
  using CommandError::CommandError;
};

struct PeerOptions {
  std::string url = "http://" + std::string(kDefaultHttpAddress);
  // For how long `busy` is tried again.
  double patience_s = 60;
  bool json = false;
  // Empty for the user's.
  std::string token{};
};

// One that has no value is not sent.
struct Parameter {
  // An empty text counts as no value.
  Parameter(const char* key, const std::string& text)
      : name(key), value(text.empty() ? std::nullopt : std::optional(text)) {}
  Parameter(const char* key, std::same_as<bool> auto on) : Parameter(key, std::string(on ? "true" : "")) {}
  // Here an empty text is sent.
  Parameter(const char* key, std::optional<std::string> given) : name(key), value(std::move(given)) {}

  const char* name;
  std::optional<std::string> value;
};

// "path?name=value&..."
std::string with_parameters(std::string path, const std::vector<Parameter>& parameters);

class PeerClient {
 public:
  // When some part of a command last got done, on any thread.
  using Progress = std::atomic<SteadyClock::time_point>;

  // Patience with `busy` starts again whenever `progress` moves, since the peer may be busy with the command itself.
  explicit PeerClient(const PeerOptions& options, const Progress* progress = nullptr);

  bool answers();
  // The body of a 200 answer, which must have `field` if that is given, since a proxy may answer with JSON of its own.
  // Once it has returned or thrown, no try of a write to listings or notes can override a later write, and no
  // order, import or other operation can begin.
  Json call(const ClientRequest& request, const char* field = nullptr);
  // The same for a write, whose answer must have `"saved": true`. Returns the other fields.
  Json save(const ClientRequest& request);
  // A file that is known to have come to its end, and that passes `is_whole`. `kind` names it in the error.
  std::string download(std::string target, std::string_view kind, bool (*is_whole)(std::string_view));
  Json get(std::string target) { return call({.target = std::move(target)}); }
  // Whether the last call was sent more than once. An earlier try may have taken effect.
  bool was_repeated() const { return was_repeated_; }

  // The peer's own, in hexadecimal.
  const std::string& publisher();
  bool is_of_a_network_on_loopback();
  // After a recovery a catalogue is partial for a while. The calls below wait for that to end, as they do for `busy`.
  // After this call they set `*is_partial` instead.
  void accept_partial_catalogues(bool* is_partial) { is_partial_ = is_partial; }
  // With an empty name, all of them. With an empty publisher, the peer's own.
  Json listings(const std::string& name, const std::string& publisher = "");
  // The same, however the name's accents are spelled.
  Json listings_named_like(const std::string& name, const std::string& publisher = "");
  // The items of /v1/listings, by name.
  Json all_pages(std::vector<Parameter> parameters);
  // The same in no order, for as long as `visit` returns true. Returns whether it always did.
  bool visit_pages(std::vector<Parameter> parameters, const std::function<bool(const Json&)>& visit);
  // What the image's record says of the peer's publisher: the answer of /v1/images/ID/mine.
  Json own_record(const std::string& id, const std::string& name = "");

 private:
  // Throws unless the status is 200.
  ClientResponse fetch(const ClientRequest& request);
  ClientResponse exchange(const ClientRequest& request);
  ClientResponse try_write(ClientRequest request);
  // Sets the request's `not_after`.
  ClientResponse write_by_known_clocks(ClientRequest& request);
  Json whole_page(const std::string& target);

  const PeerOptions& options_;
  const Progress* progress_;
  PeerUrl url_;
  HttpLoop http_;
  PeerClocks clocks_;
  // How long a write may take to get its place in the order. It is also the wait after one that got no answer.
  SteadyClock::duration write_time_ = std::chrono::seconds(12);
  std::string publisher_;
  bool was_repeated_ = false;
  bool* is_partial_ = nullptr;
};

}  // namespace mosaic::app::client
