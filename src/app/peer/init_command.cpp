#include <fmt/format.h>
#include <sodium.h>

#include <CLI/CLI.hpp>

#include "app/peer/addresses.h"
#include "app/peer/commands.h"
#include "app/peer/defaults.h"
#include "app/peer/membership.h"
#include "app/peer/secret_files.h"
#include "app/peer/steward_key_file.h"
#include "app/shell_word.h"
#include "dht/config.h"
#include "members/order.h"
#include "search/hex.h"

namespace mosaic::app {

namespace {

constexpr size_t kFewestPeers = dht::kMinCopies;
constexpr size_t kMostFoundingPeers = 100'000;

struct InitSettings {
  std::filesystem::path data;
  std::string listen;
  std::string advertise;
  std::string invite;
  std::filesystem::path steward_key;
  size_t peers = kFewestPeers;
  bool json = false;
};

Invite choose_invite(const InitSettings& settings, const std::optional<Membership>& earlier, Address self) {
  if (!settings.invite.empty()) {
    Invite given = require_invite("--invite", settings.invite);
    if (given.ticket) {
      throw std::runtime_error("--invite: this one is for joining a network that exists");
    }
    return given;
  }
  Invite invite{.contacts = {self}};
  if (const std::optional<Ipv6Host> host = own_ipv6_host(); host && is_own_and_public(self)) {
    invite.ipv6_hosts[self] = *host;
  }
  if (earlier) {
    invite.secret = earlier->invite.secret;
  } else {
    randombytes_buf(invite.secret.data(), invite.secret.size());
  }
  return invite;
}

// Not inside, since a data folder may be deleted or lost.
std::filesystem::path make_steward_key_beside(const std::filesystem::path& data) {
  const std::filesystem::path file = std::filesystem::absolute(data / "").lexically_normal().parent_path() +=
      ".steward.key";
  try {
    read_or_make_steward_key(file);
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format(
        "{}. Choose a place for the steward's key, outside the data folder, with --steward-key FILE", error.what()));
  }
  return file;
}

std::filesystem::path choose_steward_key(const InitSettings& settings) {
  try {
    read_or_make_steward_key(settings.steward_key);
  } catch (const std::system_error&) {
    if (!settings.steward_key.empty()) {
      throw;
    }
    // A service's user has no home to write to.
    return make_steward_key_beside(settings.data);
  }
  return steward_key_file(settings.steward_key);
}

// Both return what to tell the operator of the steward's key.
std::string name_first_steward(const InitSettings& settings, Membership& membership) {
  const std::filesystem::path file = choose_steward_key(settings);
  membership.first_order =
      members::first_order(members::root_key_of(membership.invite.secret), read_or_make_steward_key(file)).bytes();
  return fmt::format("Keep a copy of {}.", file.string());
}

// Peers that have used the invite follow that steward, and would take no other.
std::string keep_first_steward(const InitSettings& settings, const members::Order& first) {
  const std::optional<members::SigningKey> given =
      settings.steward_key.empty() ? std::nullopt : read_steward_key(settings.steward_key);
  if (given && bytes_of(given->id()) != first.text().stewards().keys()) {
    throw std::runtime_error(
        fmt::format("an earlier `mosaic init` gave this invite another steward than {}. For a new invite and steward, "
                    "empty {} first",
                    settings.steward_key.string(), settings.data.string()));
  }
  return fmt::format("The steward is still that of the first `mosaic init`, with the public key {}.",
                     search::to_hex(first.text().stewards().keys()));
}

void init(const InitSettings& settings) {
  const std::optional<Membership> earlier = Membership::load(settings.data);
  if (earlier && (earlier->joined || !earlier->founder)) {
    throw std::runtime_error(fmt::format(
        "{} already belongs to a network. Start it with `mosaic peer`, and get an invite with `mosaic invite`",
        settings.data.string()));
  }
  Membership membership =
      earlier.value_or(Membership{.listen = Address::parse(kDefaultListenAddress), .founder = true});
  if (!settings.listen.empty()) {
    membership.move_to(resolve_peer_address("--listen", settings.listen));
  }
  if (!settings.advertise.empty()) {
    membership.advertise = resolve_peer_address("--advertise", settings.advertise);
  }
  const Address self = membership.advertise.value_or(*membership.listen);
  if (settings.invite.empty()) {
    require_advertisable(self);
    if (self.port == 0) {
      throw std::runtime_error("the invite must name the founder's port, so it cannot be 0");
    }
  }
  membership.invite = choose_invite(settings, earlier, self);
  const std::optional<members::Order> first = members::Order::parse(membership.first_order);
  const std::string about_steward = first && earlier && earlier->invite.secret == membership.invite.secret
                                        ? keep_first_steward(settings, *first)
                                        : name_first_steward(settings, membership);
  membership.right_to_found = RightToFound::grant(settings.data, settings.peers);
  membership.save(settings.data);

  if (settings.json) {
    fmt::print("{{\"invite\":\"{}\"}}\n", membership.invite.text());
    return;
  }
  fmt::print("{}\n", membership.invite.text());
  std::fflush(stdout);
  fmt::print(stderr,
             "That is the invite. Keep it secret: whoever has it can join.\n"
             "Within {} minutes run `mosaic peer --data {}`. The network begins once {} more peers have joined with\n"
             "`mosaic peer --join INVITE`, to which those on one machine add --data DIR and --listen HOST:PORT.\n"
             "{} Only that key can expel members and block images.\n",
             RightToFound::kLifetime.count(), shell_word(settings.data.string()), settings.peers - 1, about_steward);
}

}  // namespace

void add_init_command(CLI::App& program) {
  const auto settings = std::make_shared<InitSettings>();
  CLI::App& command = *program.add_subcommand("init", "Found a network, once, and print its invite");
  command.add_option("--data", settings->data, "The founding peer's data folder (default: ~/.local/share/mosaic/data)")
      ->type_name("DIR");
  command
      .add_option("--listen", settings->listen,
                  "The founding peer's UDP address (default: as last time, or 127.0.0.1:7100)")
      ->type_name("HOST:PORT");
  command.add_option("--advertise", settings->advertise, "Where others reach it, if not at --listen")
      ->type_name("HOST:PORT");
  command
      .add_option("--peers,--founding-peers", settings->peers,
                  "Begin once this many peers have joined, and share the ranges among them")
      ->check(CLI::Range(kFewestPeers, kMostFoundingPeers))
      ->capture_default_str();
  command
      .add_option("--invite", settings->invite,
                  "Use this new, unused invite, or the one in this file, instead of drawing a secret")
      ->type_name("INVITE");
  command
      .add_option("--steward-key", settings->steward_key,
                  "The first steward's key, made if missing (default: ~/.config/mosaic/steward.key)")
      ->type_name("FILE")
      ->envname("MOSAIC_STEWARD_KEY");
  command.add_flag("--json", settings->json, "Print JSON");
  command.callback([settings, &command] {
    if (command.count("--data") == 0) {
      settings->data = default_data_folder();
    }
    init(*settings);
  });
}

}  // namespace mosaic::app
