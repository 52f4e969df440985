#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/peer/commands.h"
#include "app/peer/publisher_key_file.h"

namespace mosaic::app {

namespace {

namespace fs = std::filesystem;

struct KeySettings {
  fs::path key_file;
  fs::path other_file;
  bool force = false;
};

search::PublisherSeed read_key(const fs::path& file) {
  const std::optional<std::string> line = read_secret(file);
  if (!line) {
    throw std::runtime_error("there is no key at " + file.string() + "; a peer makes its key when it first starts");
  }
  return parse_publisher_key(file, *line);
}

std::string publisher_of(const search::PublisherSeed& seed) {
  return search::to_hex(bytes_of(search::PublisherKey(seed).id()));
}

void copy_key(const fs::path& from, const fs::path& to, bool force) {
  const search::PublisherSeed seed = read_key(from);
  const std::string line = search::to_hex(bytes_of(seed));
  if (!force && read_trimmed(to).value_or(line) != line) {
    throw std::runtime_error(fmt::format(
        "{} holds something else. Listings can only be removed with the key that published them, so keep a copy, and "
        "then use --force",
        to.string()));
  }
  write_secret(to, line);
  fmt::print("Wrote the secret key of publisher {} to {}\n", publisher_of(seed), to.string());
}

}  // namespace

void add_key_commands(CLI::App& program) {
  const auto settings = std::make_shared<KeySettings>();
  CLI::App& key = *program.add_subcommand("key", "Show, export or import the publisher key")->require_subcommand(1);
  const auto add = [&](const std::string& name, const std::string& help) {
    CLI::App* command = key.add_subcommand(name, help);
    command
        ->add_option("--publisher-key", settings->key_file, "The peer's key (default: ~/.config/mosaic/publisher.key)")
        ->type_name("FILE");
    return command;
  };
  const auto add_copy = [&](const std::string& name, const std::string& help) {
    CLI::App* command = add(name, help);
    command->add_option("file", settings->other_file, "The copy")->type_name("FILE")->required();
    command->add_flag("--force", settings->force, "Overwrite another key");
    return command;
  };
  add("show", "Print the publisher's public id")->callback([settings] {
    fmt::print("{}\n", publisher_of(read_key(or_default_key_file(settings->key_file))));
  });
  add_copy("export", "Copy the secret key to a private file")->callback([settings] {
    copy_key(or_default_key_file(settings->key_file), settings->other_file, settings->force);
  });
  add_copy("import", "Publish under an exported key, from the peer's next start")->callback([settings] {
    copy_key(settings->other_file, or_default_key_file(settings->key_file), settings->force);
  });
}

}  // namespace mosaic::app
