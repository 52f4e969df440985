#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>
#include <sstream>

#include "app/peer/addresses.h"
#include "app/peer/admission.h"
#include "app/peer/commands.h"
#include "app/peer/peer.h"
#include "app/peer/secret_files.h"
#include "runtime/real/machine_sleep.h"
#include "search/hex.h"

namespace mosaic::app {

namespace {

constexpr uint64_t kLeastDisk = uint64_t{1} << 20;
// A server that was suspended once, long ago, stays under this. A laptop passes it in one night.
constexpr double kPartTimeSleep = 0.01;

// As in packaging/mosaic.service.
constexpr int kHasLeftExitCode = 3;
constexpr int kRunsElsewhereExitCode = 4;
constexpr int kTooOldExitCode = 5;
constexpr int kShutOutExitCode = 6;
// Each of these is a decision about one start, so no file may repeat it.
constexpr std::array kCommandLineOnly{"allow-one-machine", "config", "help",
                                      "new-publisher",     "rejoin", "reset-options"};

[[noreturn]] void exit_with(int code, std::string_view reason) {
  fmt::print(stderr, "mosaic: {}\n", reason);
  throw CLI::RuntimeError(code);
}

bool is_among(std::string_view name, const auto& names) { return std::ranges::count(names, name) > 0; }

// The membership has fields of its own for the addresses and the invite.
bool is_kept(std::string_view name) {
  return !is_among(name, kCommandLineOnly) && !is_among(name, std::array{"data", "listen", "advertise", "join"}) &&
         !name.starts_with("impair-");
}

// Sets the options that are not set yet, and returns their names. CLI11 reads config files only for a program's own
// options, not for a command's.
std::set<std::string> apply_config_file(CLI::App& command, const std::string& file) {
  std::set<std::string> seen;
  std::set<std::string> applied;
  constexpr std::string_view kByteOrderMark = "\ufeff";
  const std::string text = read_trimmed(file).value_or("");
  std::istringstream lines(text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_config(lines)) {
    CLI::Option* option = command.get_option_no_throw("--" + item.fullname());
    if (option == nullptr || is_among(item.name, kCommandLineOnly)) {
      throw std::runtime_error(fmt::format("{}: '{}' is not an option that a file can give", file, item.fullname()));
    }
    if (!seen.insert(item.name).second) {
      throw std::runtime_error(fmt::format("{}: '{}' is given twice", file, item.name));
    }
    if (std::ranges::any_of(
            item.inputs, [](const std::string& value) { return value.starts_with('"') || value.starts_with('\''); })) {
      throw std::runtime_error(fmt::format(
          "{}: the quote in '{}' is not closed. A # begins a comment, even inside quotes", file, item.name));
    }
    if (option->empty()) {
      option->add_result(item.inputs)->run_callback();
      applied.insert(item.name);
    }
  }
  return applied;
}

KeptOptions options_given(const CLI::App& command, const std::set<std::string>& from_config_file) {
  KeptOptions given;
  for (const CLI::Option* option : command.get_options()) {
    if (const std::string& name = option->get_single_name(); !option->empty() && is_kept(name)) {
      given[name] = {option->results(), from_config_file.contains(name)};
      if (std::string& value = given[name].values.front(); option->get_type_name() == "FILE" && !value.empty()) {
        value = std::filesystem::absolute(value);
      }
    }
  }
  return given;
}

// Sets the options that are not set yet as they were last time. A config file replaces all that its forerunner said,
// so that deleting a line has an effect.
void apply_kept_options(CLI::App& command, PeerSettings& settings) {
  std::optional<Membership> membership;
  try {
    membership = Membership::load(settings.data);
  } catch (const DamagedMembership&) {
    // The start refuses, or warns as it writes the file again.
    return;
  }
  for (const auto& [name, kept] : membership ? membership->options : KeptOptions()) {
    CLI::Option* option = command.get_option_no_throw("--" + name);
    // Only a peer that holds copies has an address to advertise.
    const bool is_outdated =
        (kept.from_config_file && settings.has_config_file) || (name == "client-only" && !settings.advertise.empty());
    if (option != nullptr && option->empty() && !is_outdated) {
      option->add_result(kept.values)->run_callback();
      settings.kept[name] = kept;
    }
  }
}

void add_volunteer_options(CLI::App& command, PeerSettings& settings) {
  // CLI11 would turn a negative size into a huge one, and so into no limit.
  const CLI::Validator size(
      [](std::string& text) {
        return text.find('-') == std::string::npos ? CLI::AsSizeValue(true)(text) : "a size cannot be negative";
      },
      "");
  command
      .add_option("--join", settings.invite,
                  "The network's invite, or a file that holds it; needed while the folder is empty")
      ->type_name("INVITE")
      ->envname("MOSAIC_INVITE");
  command.add_option("--data", settings.data, "This peer's data folder (default: ~/.local/share/mosaic/data)")
      ->type_name("DIR");
  command
      .add_option("--max-disk", settings.node.store.max_disk_bytes, "Most disk to use, such as 500MB (default: 20GiB)")
      ->type_name("SIZE")
      ->transform(size)
      ->check(CLI::Range(kLeastDisk, UINT64_MAX).description(""));
  command
      .add_option("--max-upload", settings.max_upload,
                  "Most bytes a second to send to peers, 0 for no limit (default: what the line carries, up to 2MiB "
                  "for a holder)")
      ->type_name("SIZE")
      ->transform(size);
  command.add_option("--max-cores", settings.cores, "Most cores to answer requests with when busy (default: up to 8)")
      ->type_name("N")
      ->check(CLI::Range(1, 8).description(""));
  settings.node.dht.is_part_time = [] { return real::share_of_time_asleep() > kPartTimeSleep; };
  command.add_flag_function(
      "--part-time",
      [&settings](int64_t count) {
        settings.node.dht.is_part_time = [count] { return count > 0; };
        settings.node.dht.counts_absences = false;
      },
      "This machine is often off, so writes must not wait for it (default: if it has been)");
  command.add_flag("--client-only", settings.node.dht.client_only, "Search and publish, but hold no copies");
  command.add_flag("--no-thumbnails", settings.no_thumbnails, "Publish without thumbnails");
  command
      .add_option_function<std::string>(
          "--first-steward",
          [&settings](const std::string& key) {
            settings.first_steward = search::from_hex<members::PublicKey>(key);
            if (!settings.first_steward) {
              throw CLI::ValidationError("--first-steward needs a public key, as `mosaic steward key` prints it");
            }
          },
          "If the network has no steward yet, accept only this one (default: the founder's choice)")
      ->type_name("KEY");
}

void add_address_options(CLI::App& command, PeerSettings& settings) {
  command
      .add_option("--listen", settings.listen,
                  "UDP address for other peers (default: port 7100, on loopback only if the invite's peers are)")
      ->type_name("HOST:PORT");
  command
      .add_option("--advertise", settings.advertise,
                  "Where other peers reach this one (default: --listen, or for 0.0.0.0 where they see it)")
      ->type_name("HOST:PORT");
  command.add_flag("--no-port-mapping", settings.no_port_mapping, "Never ask the router for a port by UPnP or NAT-PMP");
  command.add_flag("--no-relay", settings.no_relay, "Neither ask through a relay, nor be one");
  command
      .add_option("--http", settings.http,
                  "Address of the web page and the API (default: 127.0.0.1, on the port after --listen's)")
      ->type_name("HOST:PORT");
  command.add_option("--http-name", settings.http_names, "A domain name that HTTP also answers to")->type_name("NAME");
  command
      .add_option("--public-http", settings.public_http, "A second address, at which anyone may search, within limits")
      ->type_name("HOST:PORT");
  command
      .add_option("--allow-origin", settings.allowed_origins, "A site whose pages may use --public-http, or * for all")
      ->type_name("URL");
  const auto take_publishers = [&settings](const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      const auto publisher = search::from_hex<search::PublisherId>(key);
      if (!publisher || keys.size() > search::ListingFilter::kMaxPublishers) {
        throw CLI::ValidationError(fmt::format(
            "--public-publisher takes up to {} keys of 64 hexadecimal digits, as `mosaic key show` prints them",
            search::ListingFilter::kMaxPublishers));
      }
      settings.public_publishers.insert(*publisher);
    }
  };
  command
      .add_option_function<std::vector<std::string>>("--public-publisher", take_publishers,
                                                     "--public-http shows only such publishers (default: all)")
      ->type_name("KEY");
  const auto take_rate = [&settings](double rate) {
    if (const bool is_rate = rate >= 0.1 && rate <= 1000; !is_rate) {
      throw CLI::ValidationError("--public-rate takes searches a second, from 0.1 to 1000");
    }
    settings.public_rate = rate;
  };
  command.add_option_function<double>("--public-rate", take_rate, "Searches a second for each visitor (default: 1)")
      ->type_name("N");
}

void add_place_options(CLI::App& command, PeerSettings& settings) {
  command
      .add_option("--machine", settings.node.dht.machine,
                  "Peers with one label fail together (default: one for each running kernel)")
      ->type_name("NAME");
  command
      .add_option("--region", settings.node.dht.region,
                  "Peers with one label may fail together (default: the provider of a public address)")
      ->type_name("NAME");
  command
      .add_option("--capacity", settings.node.dht.capacity,
                  "This peer's share of the load, from 0.01 to 100 times an ordinary peer's (default: 1)")
      ->type_name("X")
      ->check(CLI::Range(0.01, 100.0).description(""));
}

// Returns --config.
const CLI::Option* add_file_options(CLI::App& command, PeerSettings& settings) {
  const CLI::Option* config = command.add_option("--config", "A file of `option = value` lines; the command line wins")
                                  ->type_name("FILE")
                                  ->check(CLI::ExistingFile.description(""));
  command
      .add_option("--token-file", settings.token_file,
                  "The token for writes, made if missing (default: ~/.config/mosaic/token)")
      ->type_name("FILE");
  command
      .add_option("--publisher-key", settings.publisher_key_file,
                  "The key that signs listings, made at the first start (default: ~/.config/mosaic/publisher.key)")
      ->type_name("FILE");
  return config;
}

void add_options_for_one_start(CLI::App& command, PeerSettings& settings) {
  command.add_flag("--reset-options", settings.reset_options,
                   "Forget the options of earlier starts, which otherwise stay");
  command.add_flag("--rejoin", settings.rejoin,
                   "Join although this peer has left, or the network turns its folder away; its records come along");
  command.add_flag("--new-publisher", settings.new_publisher, "Give up a lost publisher key, and with it its listings");
  command.add_flag("--allow-one-machine", settings.node.dht.allow_one_machine,
                   "Let the network save writes on one machine though it has had three");
}

void add_tuning_options(CLI::App& command, PeerSettings& settings) {
  index::IndexOptions& index = settings.node.index;
  const auto add_switch_off = [&](const std::string& name, const std::vector<bool*>& features,
                                  const std::string& help) {
    command.add_flag_callback(
        name, [features] { std::ranges::for_each(features, [](bool* on) { *on = false; }); }, help);
  };
  command
      .add_option("--split-at", index.split_at,
                  "List length at which a word splits (default: suits the network's size)")
      ->type_name("POSTINGS")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
  command
      .add_option("--handover-rate", index.handover_postings_per_second,
                  "Postings a second copied for splits and merges")
      ->type_name("POSTINGS")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->capture_default_str();
  command
      .add_option("--hubs-from", settings.node.dht.hubs_from_peers, "Network size from which publishes go through hubs")
      ->type_name("PEERS")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->capture_default_str();
  command.add_flag("--freeze-vocabulary", index.frozen, "Start no split or merge");
  add_switch_off("--no-adapt", {&index.adapt, &settings.node.dht.balance},
                 "Neither split words nor move ranges for their load");
  add_switch_off("--no-border-merges", {&index.border_merges}, "Keep borders that cut through clusters");
}

void add_test_options(CLI::App& command, PeerSettings& settings) {
  command
      .add_option_function<double>(
          "--impair-loss", [&settings](double percent) { settings.impairment.loss = percent / 100; },
          "Drop this share of the datagrams sent")
      ->type_name("PERCENT")
      ->check(CLI::Range(0.0, 100.0).description(""));
  command
      .add_option_function<double>(
          "--impair-delay-ms",
          [&settings](double ms) { settings.impairment.delay = std::chrono::round<Duration>(ms * 1ms); },
          "Delay the datagrams sent")
      ->type_name("MS")
      ->check(CLI::Range(0.0, 10'000.0).description(""));
  command.add_flag("--impair-other-hosts-only", settings.impair_other_hosts_only,
                   "Spare the datagrams sent to --listen's host");
}

// Returns --config. The options point into `settings`.
const CLI::Option* add_options(CLI::App& command, PeerSettings& settings) {
  const auto under = [&](const std::string& heading) -> CLI::App& {
    command.option_defaults()->group(heading);
    return command;
  };
  add_volunteer_options(command, settings);
  add_address_options(under("Addresses"), settings);
  add_place_options(under("Where copies go"), settings);
  const CLI::Option* config = add_file_options(under("Files"), settings);
  add_options_for_one_start(under("For one start"), settings);
  add_tuning_options(under("Tuning"), settings);
  add_test_options(under("For tests"), settings);
  return config;
}

}  // namespace

void require_peer_options(const std::vector<std::string>& options) {
  PeerSettings settings;
  CLI::App command;
  const CLI::Option* config = add_options(command, settings);
  try {
    command.parse(std::vector(options.rbegin(), options.rend()));
    if (!config->empty()) {
      apply_config_file(command, config->as<std::string>());
    }
    if (!settings.advertise.empty()) {
      resolve_peer_address("--advertise", settings.advertise);
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("`mosaic peer` does not take these options: {}", error.what()));
  }
}

void add_peer_command(CLI::App& program) {
  const auto settings = std::make_shared<PeerSettings>();
  CLI::App* command = program.add_subcommand("peer", "Run one peer until SIGTERM; --join INVITE is all that it needs");
  const CLI::Option* config = add_options(*command, *settings);
  command->callback([settings, command, config] {
    const std::set<std::string> from_config_file =
        config->empty() ? std::set<std::string>() : apply_config_file(*command, config->as<std::string>());
    if (command->count("--data") == 0) {
      settings->data = default_data_folder();
    } else if (settings->data.empty()) {
      throw CLI::ValidationError("--data needs a folder");
    }
    if (was_expelled(settings->data)) {
      exit_with(kShutOutExitCode, fmt::format("the peer in {} was expelled from its network", settings->data.string()));
    }
    if (has_left(settings->data) && !settings->rejoin) {
      exit_with(kHasLeftExitCode, fmt::format("the peer in {} has left its network. To join again, start it with "
                                              "--rejoin, or delete the file `left` there",
                                              settings->data.string()));
    }
    settings->kept = options_given(*command, from_config_file);
    settings->has_config_file = !config->empty();
    settings->advertise_is_from_config_file = from_config_file.contains("advertise");
    if (!settings->reset_options) {
      apply_kept_options(*command, *settings);
    }
    try {
      run_peer(*settings);
    } catch (const RunsElsewhere& error) {
      exit_with(kRunsElsewhereExitCode, error.what());
    } catch (const ShutOut& error) {
      exit_with(kShutOutExitCode, error.what());
    } catch (const dht::TooOld& error) {
      exit_with(kTooOldExitCode, error.what());
    }
  });
}

}  // namespace mosaic::app
