#include "app/client/steward.h"

#include <fmt/core.h>

#include "app/base64.h"
#include "app/client/draft.h"
#include "app/client/output.h"
#include "app/peer/secret_files.h"
#include "app/peer/steward_key_file.h"
#include "members/order.h"
#include "search/hex.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;
using members::Order;

std::string public_text(const members::SigningKey& key) { return search::to_hex(bytes_of(key.id())); }

Json ask_for_draft(PeerClient& peer, const Json& wish) {
  return peer.call({.method = "POST",
                    .target = "/v1/orders/draft",
                    .content_type = "application/json",
                    .body = wish.dump(-1, ' ', false, Json::error_handler_t::replace)},
                   "order");
}

Order parse_order(std::string_view text, const std::string& source) {
  std::optional<Order> order = Order::parse(from_base64(text).value_or(""));
  if (!order) {
    throw std::runtime_error(source + " is missing, or is not a whole order");
  }
  return std::move(*order);
}

Order order_in(const Json& draft) { return parse_order(draft.at("order").get<std::string>(), "the peer's draft"); }
Order read_order(const fs::path& file) { return parse_order(read_trimmed(file).value_or(""), file.string()); }
void write_order(const fs::path& file, const Order& order) { write_file(file, to_base64(order.bytes()) + "\n"); }

Json submit(PeerClient& peer, const Order& order) {
  return peer.call(
      {.method = "POST", .target = "/v1/orders", .content_type = "text/plain", .body = to_base64(order.bytes())},
      "in_force");
}

// Nothing if this key alone can give the order.
std::optional<std::string> why_not_alone(const StewardOptions& steward, const Json& draft) {
  const std::optional<members::SigningKey> key = read_steward_key(steward.key_file);
  if (!key || std::ranges::count(draft.at("stewards"), Json(public_text(*key))) == 0) {
    return fmt::format("only a steward can do this, and {} is {}. Give the key with --steward-key FILE, or",
                       steward_key_file(steward.key_file).string(), key ? "no key of this network's" : "missing");
  }
  return draft.at("need") == 1 ? std::nullopt
                               : std::optional(fmt::format("{} stewards must sign this, so", shown(draft["need"])));
}

}  // namespace

std::string own_steward_key(const StewardOptions& steward) {
  return public_text(read_or_make_steward_key(steward.key_file));
}

std::optional<Json> give_order(PeerClient& peer, const StewardOptions& steward, const Json& wish) {
  Json draft = ask_for_draft(peer, wish);
  if (draft.at("stewards").empty()) {
    const members::SigningKey key = read_or_make_steward_key(steward.key_file);
    Order first = order_in(ask_for_draft(peer, {{"kind", "stewards"}, {"keys", Json::array({public_text(key)})}}));
    first.sign(key);
    submit(peer, first);
    fmt::print(stderr, "note: the network had no steward, so the key in {} now is. Keep a copy of it\n",
               steward_key_file(steward.key_file).string());
    draft = ask_for_draft(peer, wish);
  }
  Order order = order_in(draft);
  if (!steward.out.empty()) {
    write_order(steward.out, order);
    return std::nullopt;
  }
  if (const std::optional<std::string> reason = why_not_alone(steward, draft)) {
    throw CommandError("forbidden", *reason + " write the order with --out FILE, for `mosaic steward sign`");
  }
  order.sign(read_steward_key(steward.key_file).value());
  return submit(peer, order);
}

std::string sign_order(const StewardOptions& steward, const fs::path& file) {
  const std::optional<members::SigningKey> key = read_steward_key(steward.key_file);
  if (!key) {
    throw std::runtime_error(fmt::format("there is no key at {}; give one with --steward-key FILE",
                                         steward_key_file(steward.key_file).string()));
  }
  Order order = read_order(file);
  order.sign(*key);
  write_order(file, order);
  return describe_order(file);
}

std::string describe_order(const fs::path& file) {
  std::string text;
  for (const std::string& line : read_order(file).in_words()) {
    text += printable(line) + "\n";
  }
  return text;
}

Json submit_order(PeerClient& peer, const fs::path& file) { return submit(peer, read_order(file)); }

Json request_invite(PeerClient& peer, const StewardOptions& steward, const std::vector<Parameter>& terms) {
  const ClientRequest request{.method = "POST", .target = with_parameters("/v1/invite", terms)};
  try {
    return peer.call(request, "invite");
  } catch (const Rejected& refusal) {
    if (refusal.code != "forbidden") {
      throw;
    }
    try {
      give_order(peer, steward, {{"kind", "sponsor"}});
    } catch (const CommandError& error) {
      throw CommandError(error.code == "forbidden" ? refusal : error);
    }
  }
  return peer.call(request, "invite");
}

}  // namespace mosaic::app::client
