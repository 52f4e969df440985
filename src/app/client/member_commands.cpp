#include "app/client/member_commands.h"

#include <fmt/chrono.h>

#include <charconv>
#include <map>
#include <ranges>

#include "app/client/output.h"
#include "app/client/steward.h"

namespace mosaic::app::client {
namespace {

constexpr size_t kPeerIdDigits = 16;

struct Arguments {
  StewardOptions steward;
  std::string uses;
  std::string expires_in_s;
  std::string role;
  std::vector<std::string> members;
  std::vector<std::string> invites;
  std::vector<std::string> images;
  std::vector<std::string> publishers;
  std::vector<std::string> keys;
  std::vector<std::string> routes;
  std::optional<unsigned> need;
  std::string reason;
  bool now = false;
  bool drop_unknown = false;
  std::filesystem::path file;
};

// Turns "36h" into seconds, as a CLI11 transform.
std::string to_seconds(std::string& text) {
  static const std::map<std::string_view, uint64_t> kUnits{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  uint32_t count = 0;
  const char* unit = std::from_chars(text.data(), text.data() + text.size(), count).ptr;
  if (count == 0 || !kUnits.contains(unit)) {
    return "give a length of time, such as 90s, 30m, 36h or 7d";
  }
  text = std::to_string(count * kUnits.at(unit));
  return "";
}

void show_invite(const PeerOptions& peer, const Arguments& given) {
  PeerClient client(peer);
  const Json answer = request_invite(
      client, given.steward, {{"uses", given.uses}, {"expires_in_s", given.expires_in_s}, {"role", given.role}});
  print_answer(peer, answer, shown(answer.at("invite")) + "\n");
  if (answer.contains("id") && !peer.json) {
    std::fflush(stdout);
    fmt::print(stderr, "That is the invite {}. It lets {} {}, until {:%F %R} UTC, while this peer runs.\n",
               shown(answer["id"]), counted(answer.at("uses"), "peer"),
               answer.at("role") == "hold" ? "join" : "join to " + shown(answer["role"]),
               fmt::gmtime(answer.at("expires").get<std::time_t>()));
  }
}

void show_members(const PeerOptions& peer, const Arguments& /*given*/) {
  PeerClient client(peer);
  Json answer = {{"next", ""}};
  std::map<std::string, Json> latest;
  do {
    answer = client.call({.target = with_parameters("/v1/members", {{"from", shown(answer["next"])}})}, "members");
    for (const Json& member : answer["members"]) {
      Json& known = latest[shown(member.at("key"))];
      known = known.is_null() || known["seen"] < member.at("seen") ? member : known;
    }
  } while (!shown(answer.at("next")).empty());
  std::vector<Json> members;
  std::ranges::move(latest | std::views::values, std::back_inserter(members));
  std::ranges::sort(members, std::less(), [](const Json& member) -> const Json& { return member.at("id"); });
  answer.erase("next");
  answer["members"] = members;

  const Json& stewards = answer.at("stewards");
  std::string text = fmt::format("The network is {}. {}\n", answer.at("closed") == true ? "closed" : "open",
                                 stewards.empty() ? "It has no steward yet."
                                                  : fmt::format("An order needs {} of {}:", shown(answer.at("need")),
                                                                counted(stewards.size(), "steward")));
  for (const Json& key : stewards) {
    text += "  " + shown(key) + "\n";
  }
  constexpr std::string_view kRow = "{:<18}{:<23}{:<14}{:<9}{:<18}{}{}\n";
  text += "\n" + fmt::format(kRow, "id", "address", "state", "role", "invite", "key", "");
  for (const Json& one : members) {
    text +=
        fmt::format(kRow, shown(one.at("id")), shown(one.at("address")), shown(one.at("state")), shown(one.at("role")),
                    shown(one.at("invite")), shown(one.at("key")), one.at("may_invite") == true ? "  sponsor" : "");
  }
  print_answer(peer, answer, text);
}

void show_blocks(const PeerOptions& peer, const Arguments& /*given*/) {
  const Json answer = PeerClient(peer).call({.target = "/v1/blocks"}, "blocks");
  std::string text;
  for (const Json& block : answer["blocks"]) {
    const char* kind = block.contains("image") ? "image" : "publisher";
    text += fmt::format("{} {}  {}\n", kind, shown(block.at(kind)), shown(block.at("reason")));
  }
  print_answer(peer, answer, text.empty() ? "Nothing is blocked.\n" : text);
}

void print_outcome(const PeerOptions& peer, const Json& answer, std::string text) {
  for (const Json& id : answer.value("handing_over", Json::array())) {
    text +=
        fmt::format("The network still needs the expelled peer {}, and shuts it out once it does not.\n", shown(id));
  }
  print_answer(peer, answer, text);
}

void order(const PeerOptions& peer, const Arguments& given, Json wish, const std::string& done) {
  PeerClient client(peer);
  wish["reason"] = given.reason;
  if (const std::optional<Json> answer = give_order(client, given.steward, wish)) {
    print_outcome(peer, *answer, done + "\n");
  } else {
    print_answer(
        peer, {{"in_force", false}},
        describe_order(given.steward.out) +
            "That order is not in force yet. Pass its file to `mosaic steward sign` for each steward, and then "
            "to `mosaic steward submit`.\n");
  }
}

Json with_consent(Json wish, const Arguments& given) {
  wish["drop_unknown"] = given.drop_unknown;
  return wish;
}

Json expulsion_of(const Arguments& given) {
  return with_consent({{"kind", "expel"}, {"invites", given.invites}, {"now", given.now}}, given);
}

void expel(const PeerOptions& peer, const Arguments& given) {
  if (given.members.empty() && given.invites.empty()) {
    throw std::runtime_error("give a member's id or key, or --invite ID; `mosaic members` lists them");
  }
  Json wish = expulsion_of(given);
  for (const std::string& member : given.members) {
    wish[member.size() > kPeerIdDigits ? "members" : "peers"].push_back(member);
  }
  order(peer, given, wish, "Expelled. The network is closed, and the invites of the expelled admit nobody.");
}

Json block_of(const char* kind, const Arguments& given) {
  return {{"kind", kind}, {"images", given.images}, {"publishers", given.publishers}};
}

class Commands {
 public:
  Commands(CLI::App& program, const AddCommand& add) : program_(program), add_(add) {}

  void add_invites() {
    CLI::App& invite = with_key(add(program_, "invite", "Print an invite for a new peer", show_invite));
    invite.add_option("--uses", given_->uses, "Make one that admits only so many peers (default: 1)")->type_name("N");
    invite.add_option("--expires", given_->expires_in_s, "Make one that ends after this long (default: 7d)")
        ->type_name("TIME")
        ->transform(CLI::Validator(to_seconds, ""));
    invite.add_option("--role", given_->role, "Make one for members that may hold (the default), publish or search")
        ->type_name("ROLE");
    add(program_, "members", "List the network's members and stewards", show_members);
  }

  void add_expel() {
    CLI::App& command = as_order(add(program_, "expel", "Shut members out for good, and close the network", expel));
    command.add_option("ID", given_->members, "A member's id or key, as `mosaic members` shows it");
    add_list(command, "--invite", given_->invites, "All who came by this invite", "ID");
    command.add_option("--reason", given_->reason, "The expelled are told this")->type_name("TEXT");
    add_now(command);
  }

  void add_blocks() {
    const auto add_subjects = [this](CLI::App& command) {
      add_list(as_order(command), "--image", given_->images, "All listings of this image", "ID");
      add_list(command, "--publisher", given_->publishers, "All listings of this publisher", "KEY");
      return command.add_option("--reason", given_->reason, "Every member can read it")->type_name("TEXT");
    };
    add_subjects(add(program_, "block", "Hide an image or a publisher at every peer, and erase its thumbnails",
                     [](auto& peer, auto& given) { order(peer, given, block_of("block", given), "Blocked."); }))
        ->required();
    add_subjects(add(program_, "unblock", "Show blocked listings again", [](auto& peer, auto& given) {
      order(peer, given, block_of("unblock", given), "Unblocked. `mosaic publish --force` brings back the thumbnails.");
    }));
    add(program_, "blocks", "List what is blocked, and why", show_blocks);
  }

  void add_steward() {
    CLI::App& group = *program_.add_subcommand("steward", "Manage the stewards, and sign their orders");
    group.require_subcommand(1);
    add_offline(group, "key", "Print your public key as a steward, and make one if you have none",
                [](const Arguments& given) { return own_steward_key(given.steward) + "\n"; });
    CLI::App& set = as_order(add(group, "set", "Replace the stewards", [](auto& peer, const Arguments& given) {
      Json wish = with_consent({{"kind", "stewards"}, {"keys", given.keys}}, given);
      if (given.need) {
        wish["need"] = *given.need;
      }
      order(peer, given, wish, "The stewards are replaced.");
    }));
    set.add_option("KEY", given_->keys, "From each one's `mosaic steward key`")->required();
    set.add_option("--need", given_->need, "How many must sign an order (default: just over half)")->type_name("K");
    set.add_flag("--drop-unknown", given_->drop_unknown,
                 "Go on though orders that only silent holders have are revoked");
    as_order(add(group, "sponsor", "Let the peer invite without a steward", [](auto& peer, auto& given) {
      order(peer, given, {{"kind", "sponsor"}}, "The peer may now invite.");
    }));
    add_now(as_order(add(group, "close", "End the standing invite, and keep its members", [](auto& peer, auto& given) {
      order(peer, given, expulsion_of(given), "The network is closed.");
    })));
    as_order(add(group, "revoke", "Make every peer forget a false route",
                 [](auto& peer, auto& given) {
                   order(peer, given, {{"kind", "revoke"}, {"routes", given.routes}}, "Revoked.");
                 }))
        .add_option("ROUTE", given_->routes, "As the health names it")
        ->required();
    with_file(add_offline(group, "show", "Say what an order in a file would do",
                          [](const Arguments& given) { return describe_order(given.file); }));
    with_file(add_offline(group, "sign", "Add your signature to an order in a file", [](const Arguments& given) {
      return sign_order(given.steward, given.file) + "You have signed that.\n";
    }));
    with_file(add(group, "submit", "Put a signed order into force", [](auto& peer, auto& given) {
      PeerClient client(peer);
      print_outcome(peer, submit_order(client, given.file), "The order is in force.\n");
    }));
  }

 private:
  // These two make `given_` the new command's. Each has its own, since CLI11 also reads the environment into the
  // commands that were not given.
  CLI::App& add(CLI::App& parent, const char* name, const char* help,
                void (*run)(const PeerOptions&, const Arguments&)) {
    given_ = std::make_shared<Arguments>();
    return add_(parent, name, help, [given = given_, run](const PeerOptions& peer) { run(peer, *given); });
  }
  CLI::App& add_offline(CLI::App& parent, const char* name, const char* help, std::string (*run)(const Arguments&)) {
    given_ = std::make_shared<Arguments>();
    return with_key(
        *parent.add_subcommand(name, help)->callback([given = given_, run] { fmt::print("{}", run(*given)); }));
  }

  CLI::App& with_key(CLI::App& command) {
    command.add_option("--steward-key", given_->steward.key_file, "Your key (default: ~/.config/mosaic/steward.key)")
        ->type_name("FILE")
        ->envname("MOSAIC_STEWARD_KEY");
    return command;
  }
  CLI::App& as_order(CLI::App& command) {
    command.add_option("--out", given_->steward.out, "Only write the order here, for stewards to sign")
        ->type_name("FILE");
    return with_key(command);
  }
  void with_file(CLI::App& command) { command.add_option("FILE", given_->file, "The order")->required(); }
  void add_now(CLI::App& command) {
    command.add_flag("--now", given_->now, "Spare no holder, even if data is lost with it");
    command.add_flag("--drop-unknown", given_->drop_unknown,
                     "Go on though members that only silent holders know may be shut out too");
  }
  static void add_list(CLI::App& command, const char* name, std::vector<std::string>& values, const char* help,
                       const char* type) {
    command.add_option(name, values, help)->type_name(type)->allow_extra_args(false);
  }

  CLI::App& program_;
  const AddCommand& add_;
  std::shared_ptr<Arguments> given_;
};

}  // namespace

void add_member_commands(CLI::App& program, const AddCommand& add) {
  Commands commands(program, add);
  commands.add_invites();
  commands.add_expel();
  commands.add_blocks();
  commands.add_steward();
}

}  // namespace mosaic::app::client
