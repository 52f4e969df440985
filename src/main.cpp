// The `mosaic` program. A command fails by throwing: an exception's text is printed and the exit code is 1, while
// CLI::RuntimeError exits with its code and prints nothing.
#include <sodium.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <cstdio>
#include <exception>
#include <ranges>
#include <span>

#include "app/client/commands.h"
#include "app/client/output.h"
#include "app/peer/commands.h"
#include "app/version.h"
#include "runtime/check.h"
#include "tools/cluster/commands.h"
#include "tools/load/commands.h"

namespace {

// CLI11 would take "[a,b]" for a list of two. So an argument that ends like that gets this after it, which no real
// argument can hold, and loses it again before it is checked or used.
constexpr char kGuard = '\0';

void take_guards_off(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](const std::string& value) { return value.substr(0, value.find(kGuard)); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    take_guards_off(*subcommand);
  }
}

// In the reverse order that CLI11 takes. It would give `--title=` the next argument for its value.
std::vector<std::string> arguments_of(std::span<char*> given) {
  std::vector<std::string> arguments;
  for (std::string_view argument : given | std::views::reverse) {
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      arguments.emplace_back();
      argument.remove_suffix(1);
    }
    arguments.emplace_back(argument).append(argument.ends_with(']') ? 1 : 0, kGuard);
  }
  return arguments;
}

int run(int argc, char** argv) {
  mosaic::check(sodium_init() >= 0, "libsodium starts");
  CLI::App program("Search by image on a network of peers.", "mosaic");
  program.set_version_flag("--version", std::string(mosaic::app::exact_version()));
  program.require_subcommand(1);
  mosaic::app::client::add_client_commands(program);
  mosaic::app::add_init_command(program);
  mosaic::app::add_peer_command(program);
  mosaic::app::add_map_port_command(program);
  mosaic::app::add_key_commands(program);
  mosaic::tools::cluster::add_cluster_commands(program);
  mosaic::tools::load::add_load_commands(program);
  take_guards_off(program);

  const std::vector<std::string> arguments = arguments_of({argv + 1, argv + argc});
  try {
    program.parse(std::vector(arguments));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && std::ranges::count(arguments, "--json") > 0) {
      mosaic::app::client::print_json(mosaic::app::client::describe_error(error));
    }
    return program.exit(error);
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    const int code = run(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw std::runtime_error("the output could not be written; is the disk full?");
    }
    return code;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "mosaic: %s\n", error.what());
    return 1;
  }
}
