#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "app/client/peer_client.h"
#include "app/peer/commands.h"
#include "app/peer/publisher_key_file.h"
#include "app/peer/secret_files.h"
#include "search/hex.h"

namespace mosaic::app {

namespace {

namespace fs = std::filesystem;

// As in packaging/mosaic.service.
constexpr const char* kServiceConfig = "/etc/mosaic/peer.conf";
constexpr const char* kServiceKey = "/var/lib/mosaic/publisher.key";

struct KeySettings {
  fs::path key_file;
  fs::path data;
  client::PeerOptions peer;
  fs::path other_file;
  bool force = false;
};

search::PublisherSeed read_key(const fs::path& file) {
  const std::optional<search::PublisherSeed> seed = read_publisher_key(file);
  if (!seed) {
    throw std::runtime_error("there is no key at " + file.string() + "; a peer makes its key when it first starts");
  }
  return *seed;
}

[[noreturn]] void ask_which(const std::string& doubt) {
  throw std::runtime_error(doubt + ". Say which key you mean with --data DIR or --publisher-key FILE");
}

// The running peer's key if there is such a peer, and otherwise the only key that a peer here would take. A peer that
// already publishes as `imported` is where that key came from, and says nothing about this machine.
fs::path guess_key_file(const client::PeerOptions& options, const std::string& imported) {
  std::error_code unreadable;
  fs::path own = default_publisher_key_file();
  const bool has_service = fs::exists(kServiceConfig, unreadable) || unreadable;
  client::PeerClient peer(options);
  if (const std::string running = peer.answers() ? peer.publisher() : imported; running != imported) {
    if (publisher_in(own) == running) {
      return own;
    }
    if (has_service && publisher_in(kServiceKey) == running) {
      return kServiceKey;
    }
    ask_which(fmt::format("the peer at {} publishes as {:.16}, and that key is not in {}", options.url, running,
                          own.string()));
  }
  if (has_service && fs::exists(own)) {
    ask_which(fmt::format("the service keeps its key in {}, and you have one in {}", kServiceKey, own.string()));
  }
  return has_service ? kServiceKey : own;
}

fs::path find_key_file(const KeySettings& settings, const std::string& imported = "") {
  if (!settings.key_file.empty()) {
    return settings.key_file;
  }
  if (settings.data.empty()) {
    return guess_key_file(settings.peer, imported);
  }
  const std::optional<Membership> membership = Membership::load(settings.data);
  if (!membership || !membership->publisher) {
    throw std::runtime_error(fmt::format("no peer has started in {} yet, so give its key with --publisher-key FILE",
                                         settings.data.string()));
  }
  return membership->publisher->key_file;
}

// Root imports for a peer that runs as another user.
void give_to_owner_of(const fs::path& owned, const fs::path& file) {
  if (struct stat facts{};
      geteuid() == 0 && (stat(owned.c_str(), &facts) != 0 || lchown(file.c_str(), facts.st_uid, facts.st_gid) != 0)) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot give " + file.string() + " to the owner of " + owned.string());
  }
}

void copy_key(const fs::path& from, const fs::path& to, bool force) {
  const search::PublisherSeed seed = read_key(from);
  const std::string line = search::to_hex(bytes_of(seed));
  if (!force && read_trimmed(to).value_or(line) != line) {
    throw std::runtime_error(fmt::format(
        "{} holds something else. Listings can only be removed with the key that published them, so be sure, and "
        "then use --force",
        to.string()));
  }
  const auto replaced = search::from_hex<search::PublisherSeed>(read_trimmed(to).value_or(""));
  if (replaced && *replaced != seed) {
    const fs::path kept = replaced_key_file(to, publisher_of(*replaced));
    write_secret(kept, search::to_hex(bytes_of(*replaced)));
    give_to_owner_of(to, kept);
    fmt::print("Kept the key that was there as {}\n", kept.string());
  }
  write_secret(to, line);
  fmt::print("Copied the secret key of publisher {} from {} to {}\n", publisher_of(seed), from.string(), to.string());
}

}  // namespace

void add_key_commands(CLI::App& program) {
  CLI::App& key = *program.add_subcommand("key", "Show, export or import the publisher key")->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, bool copies, void (*run)(const KeySettings&)) {
    const auto settings = std::make_shared<KeySettings>();
    CLI::App& command = *key.add_subcommand(name, help);
    auto* file = command.add_option("--publisher-key", settings->key_file, "The key in this file")->type_name("FILE");
    command.add_option("--data", settings->data, "The key of the peer with this folder")
        ->type_name("DIR")
        ->excludes(file);
    command
        .add_option("--peer", settings->peer.url,
                    "Otherwise the key of this peer, or the default key if it is not running")
        ->type_name("URL")
        ->envname("MOSAIC_PEER")
        ->capture_default_str();
    if (copies) {
      command.add_option("file", settings->other_file, "The copy")->type_name("FILE")->required();
      command.add_flag("--force", settings->force, "Replace another key, which is kept beside it");
    }
    command.callback([settings, run] { run(*settings); });
  };
  add("show", "Print the publisher's public id", false,
      [](const KeySettings& given) { fmt::print("{}\n", publisher_of(read_key(find_key_file(given)))); });
  add("export", "Copy the secret key to a private file", true,
      [](const KeySettings& given) { copy_key(find_key_file(given), given.other_file, given.force); });
  add("import", "Publish under an exported key, from the peer's next start", true, [](const KeySettings& given) {
    const fs::path file = find_key_file(given, publisher_of(read_key(given.other_file)));
    copy_key(given.other_file, file, given.force);
    give_to_owner_of(fs::absolute(file).parent_path(), file);
  });
}

}  // namespace mosaic::app
