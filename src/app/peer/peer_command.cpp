#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/peer/commands.h"
#include "app/peer/peer.h"

namespace mosaic::app {

namespace {

constexpr uint64_t kLeastDisk = uint64_t{1} << 20;

// CLI11 reads config files only for a program's own options, not for a command's.
void apply_config_file(CLI::App& command, const std::string& file) {
  for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_file(file)) {
    CLI::Option* option = command.get_option_no_throw("--" + item.fullname());
    if (option == nullptr || item.name == "config" || item.name == "help") {
      throw std::runtime_error(fmt::format("{}: '{}' is not an option of `mosaic peer`", file, item.fullname()));
    }
    if (option->empty()) {
      option->add_result(item.inputs)->run_callback();
    }
  }
}

void add_place_options(CLI::App& command, PeerSettings& settings) {
  command.add_option("--data", settings.data, "This peer's data folder (required)")->type_name("DIR");
  command
      .add_option("--listen", settings.listen, "UDP address for other peers (default: as last time, or 127.0.0.1:7100)")
      ->type_name("HOST:PORT");
  command.add_option("--advertise", settings.advertise, "Where other peers reach this one, if not at --listen")
      ->type_name("HOST:PORT");
  command
      .add_option("--http", settings.http,
                  "Address of the web page and the API (default: 127.0.0.1, on the port after --listen's)")
      ->type_name("HOST:PORT");
  command.add_option("--http-name", settings.http_names, "A domain name that HTTP also answers to")->type_name("NAME");
  command.add_option("--join", settings.invite, "The network's invite, needed while the folder is empty")
      ->type_name("INVITE")
      ->envname("MOSAIC_INVITE");
  command
      .add_option("--machine", settings.node.dht.machine,
                  "Peers with one label fail together (default: a hash of the machine's id)")
      ->type_name("NAME");
  command.add_option("--region", settings.node.dht.region, "Peers with one label are near each other")
      ->type_name("NAME");
  command
      .add_option("--token-file", settings.token_file,
                  "The token for writes, made if missing (default: ~/.config/mosaic/token)")
      ->type_name("FILE");
  command
      .add_option("--publisher-key", settings.publisher_key_file,
                  "The key that signs listings, made if missing (default: ~/.config/mosaic/publisher.key)")
      ->type_name("FILE");
}

void add_limit_options(CLI::App& command, PeerSettings& settings) {
  const std::string group = "Limits";
  // CLI11 would turn a negative size into a huge one, and so into no limit.
  const CLI::Validator size(
      [](std::string& text) {
        return text.find('-') == std::string::npos ? CLI::AsSizeValue(true)(text) : "a size cannot be negative";
      },
      "");
  command
      .add_flag("--client-only", settings.node.dht.client_only,
                "Search and publish, but hold no copies; works behind a router")
      ->group(group);
  command
      .add_option("--max-disk", settings.node.store.max_disk_bytes, "Most disk to use, such as 500MB (default: 20GiB)")
      ->type_name("SIZE")
      ->transform(size)
      ->check(CLI::Range(kLeastDisk, UINT64_MAX).description(""))
      ->group(group);
  command
      .add_option("--max-upload", settings.max_upload,
                  "Most bytes a second to send to peers, 0 for no limit (default: 2MiB on a public address, else 0)")
      ->type_name("SIZE")
      ->transform(size)
      ->group(group);
  command.add_option("--max-cores", settings.cores, "Most cores to answer requests with when busy (default: up to 8)")
      ->type_name("N")
      ->check(CLI::Range(1, 8))
      ->group(group);
  command
      .add_option("--capacity", settings.node.dht.capacity,
                  "This peer's share of the load, relative to an ordinary peer's")
      ->check(CLI::Range(0.01, 100.0))
      ->capture_default_str()
      ->group(group);
  command.add_flag("--no-thumbnails", settings.no_thumbnails, "Publish without thumbnails")->group(group);
}

void add_tuning_options(CLI::App& command, PeerSettings& settings) {
  const std::string group = "Tuning and experiments";
  index::IndexOptions& index = settings.node.index;
  const auto add_switch_off = [&](const std::string& name, const std::vector<bool*>& features,
                                  const std::string& help) {
    command
        .add_flag_callback(
            name, [features] { std::ranges::for_each(features, [](bool* on) { *on = false; }); }, help)
        ->group(group);
  };
  command
      .add_option("--split-at", index.split_at,
                  "List length at which a word splits (default: suits the network's size)")
      ->type_name("POSTINGS")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->group(group);
  command
      .add_option("--handover-rate", index.handover_postings_per_second,
                  "Postings a second copied for splits and merges")
      ->type_name("POSTINGS")
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->capture_default_str()
      ->group(group);
  command.add_flag("--freeze-vocabulary", index.frozen, "Start no split or merge")->group(group);
  add_switch_off("--no-adapt", {&index.adapt, &settings.node.dht.balance},
                 "Neither split words nor move ranges for their load");
  add_switch_off("--no-border-merges", {&index.border_merges}, "Keep borders that cut through clusters");
  command
      .add_option_function<double>(
          "--impair-loss", [&settings](double percent) { settings.impairment.loss = percent / 100; },
          "Drop this share of the datagrams sent")
      ->type_name("PERCENT")
      ->check(CLI::Range(0.0, 100.0))
      ->group(group);
  command
      .add_option_function<double>(
          "--impair-delay-ms",
          [&settings](double ms) { settings.impairment.delay = std::chrono::round<Duration>(ms * 1ms); },
          "Delay the datagrams sent")
      ->type_name("MS")
      ->check(CLI::Range(0.0, 10'000.0))
      ->group(group);
  command
      .add_flag("--impair-other-hosts-only", settings.impair_other_hosts_only,
                "Spare the datagrams sent to --listen's host")
      ->group(group);
}

}  // namespace

void add_peer_command(CLI::App& program) {
  const auto settings = std::make_shared<PeerSettings>();
  CLI::App* command = program.add_subcommand("peer", "Run one peer in the foreground, until SIGTERM");
  const CLI::Option* config = command->add_option("--config", "A file of `option = value` lines; the command line wins")
                                  ->type_name("FILE")
                                  ->check(CLI::ExistingFile.description(""));
  add_place_options(*command, *settings);
  add_limit_options(*command, *settings);
  add_tuning_options(*command, *settings);
  command->callback([settings, command, config] {
    if (!config->empty()) {
      apply_config_file(*command, config->as<std::string>());
    }
    if (settings->data.empty()) {
      throw CLI::RequiredError("--data");
    }
    run_peer(*settings);
  });
}

}  // namespace mosaic::app
