#include "app/peer/membership.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "app/base64.h"
#include "app/peer/secret_files.h"
#include "members/papers.h"
#include "runtime/hash.h"
#include "runtime/real/folders.h"
#include "search/hex.h"

namespace mosaic::app {

namespace {

// Format 1 has the same fields. Every release reads this file first, and a start saves it before it opens the store. So
// the number keeps earlier releases away from the whole folder.
constexpr int kFormat = 2;
constexpr std::string_view kFileName = "membership.json";
constexpr std::string_view kLeftFileName = "left";
constexpr std::string_view kExpelledFileName = "expelled";
constexpr std::string_view kSealFileName = "right-to-found";

// Empty if the file is missing.
std::string seal_of(const std::filesystem::path& file) {
  struct statx facts{};
  return statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &facts) == 0
             ? fmt::format("{}-{}.{}-{}", facts.stx_ino, facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec,
                           read_trimmed("/proc/sys/kernel/random/boot_id").value_or(""))
             : "";
}

std::chrono::seconds uptime() {
  struct sysinfo facts{};
  sysinfo(&facts);
  return std::chrono::seconds(facts.uptime);
}

std::string line_of(const nlohmann::json& saved) {
  return saved.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string checksum_of(nlohmann::json saved) {
  saved.erase("checksum");
  return fmt::format("{:016x}", hash64(line_of(saved)));
}

Membership from_json(const nlohmann::json& saved) {
  Membership membership{.invite = Invite::parse(saved.at("invite").get<std::string>()).value(),
                        .listen = Address::parse(saved.value("listen", "")),
                        .advertise = Address::parse(saved.value("advertise", "")),
                        .advertise_is_from_config_file = saved.value("advertise_is_from_config_file", false),
                        .founder = saved.at("founder"),
                        .joined = saved.at("joined")};
  if (const auto right = saved.find("right_to_found"); right != saved.end()) {
    membership.right_to_found = {right->at("peers"), std::chrono::seconds(right->at("granted").get<int64_t>()),
                                 right->value("seal", "")};
  }
  const nlohmann::json options = saved.value("options", nlohmann::json::object());
  for (const auto& [name, option] : options.items()) {
    membership.options[name] = {option.at("values"), option.at("from_config_file")};
  }
  if (const auto publisher = saved.find("publisher"); publisher != saved.end()) {
    membership.publisher = {publisher->at("id"), publisher->at("key_file").get<std::string>()};
  }
  if (saved.contains("member_key")) {
    membership.member_seed = search::from_hex<members::Seed>(saved.at("member_key").get<std::string>()).value();
  }
  membership.admission = search::from_hex<members::Admission>(saved.value("admission", ""));
  membership.former_invites = saved.value("former_invites", std::set<std::string>());
  membership.first_order = from_base64(saved.value("first_order", "")).value();
  return membership;
}

void make_mark(const std::filesystem::path& file) {
  if (!std::ofstream(file)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + file.string());
  }
}

}  // namespace

members::Seed new_member_seed() {
  members::Seed seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

members::Credentials Membership::credentials(bool is_client) const {
  return {.seed = member_seed,
          .door_key = invite.door_key(),
          .network_secret = invite.ticket ? std::nullopt : std::optional(invite.secret),
          .admission = admission,
          .is_client = is_client,
          .first_order = first_order,
          .is_founder = founder};
}

RightToFound RightToFound::grant(const std::filesystem::path& data, size_t peers) {
  write_secret(data / kSealFileName, "");
  return {peers, uptime(), seal_of(data / kSealFileName)};
}

bool RightToFound::use(const std::filesystem::path& data) const {
  const bool is_original = seal == seal_of(data / kSealFileName);
  std::filesystem::remove(data / kSealFileName);
  return is_original && uptime() <= granted + kLifetime;
}

std::optional<Membership> Membership::load(const std::filesystem::path& data) {
  const std::filesystem::path file = data / kFileName;
  const std::optional<std::string> line = read_trimmed(file);
  if (!line) {
    return std::nullopt;
  }
  try {
    const nlohmann::json saved = nlohmann::json::parse(*line);
    if (saved.contains("checksum") && saved["checksum"] != checksum_of(saved)) {
      throw std::runtime_error("wrong checksum");
    }
    if (saved.at("format").get<int>() <= kFormat) {
      return from_json(saved);
    }
  } catch (const std::exception&) {
    throw DamagedMembership(file.string() + " is damaged; start the peer with --join INVITE to write it again");
  }
  throw std::runtime_error(file.string() + " was written by a newer version of Mosaic");
}

void Membership::save(const std::filesystem::path& data) const {
  nlohmann::json saved = {{"format", kFormat}, {"invite", invite.text()}, {"founder", founder}, {"joined", joined}};
  if (listen) {
    saved["listen"] = listen->text();
  }
  if (advertise) {
    saved["advertise"] = advertise->text();
    saved["advertise_is_from_config_file"] = advertise_is_from_config_file;
  }
  if (right_to_found) {
    saved["right_to_found"] = {
        {"peers", right_to_found->peers}, {"granted", right_to_found->granted.count()}, {"seal", right_to_found->seal}};
  }
  for (const auto& [name, option] : options) {
    saved["options"][name] = {{"values", option.values}, {"from_config_file", option.from_config_file}};
  }
  if (publisher) {
    saved["publisher"] = {{"id", publisher->id}, {"key_file", publisher->key_file.string()}};
  }
  saved["member_key"] = search::to_hex(bytes_of(member_seed));
  if (admission) {
    saved["admission"] = search::to_hex(bytes_of(*admission));
  }
  if (!former_invites.empty()) {
    saved["former_invites"] = former_invites;
  }
  if (!first_order.empty()) {
    saved["first_order"] = to_base64(first_order);
  }
  saved["checksum"] = checksum_of(saved);
  const std::string line = line_of(saved);
  if (read_trimmed(data / kFileName) != line) {
    write_secret(data / kFileName, line);
  }
}

bool has_left(const std::filesystem::path& data) {
  return std::filesystem::exists(data / kLeftFileName) || was_expelled(data);
}

bool was_expelled(const std::filesystem::path& data) { return std::filesystem::exists(data / kExpelledFileName); }

void set_has_left(const std::filesystem::path& data, bool left) {
  const std::filesystem::path file = data / kLeftFileName;
  if (!left) {
    std::filesystem::remove(file);
  } else {
    make_mark(file);
  }
  real::sync_folder(data);
}

void mark_as_expelled(const std::filesystem::path& data) {
  make_mark(data / kExpelledFileName);
  real::sync_folder(data);
}

void forget_orders(const std::filesystem::path& data) {
  std::filesystem::remove(data / members::Papers::kFileName);
  real::sync_folder(data);
}

}  // namespace mosaic::app
