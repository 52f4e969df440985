#include "app/peer/membership.h"

#include <nlohmann/json.hpp>

#include "app/peer/secret_files.h"

namespace mosaic::app {

namespace {

constexpr int kFormat = 1;
constexpr std::string_view kFileName = "membership.json";

Membership from_json(const nlohmann::json& saved) {
  Membership membership{.invite = Invite::parse(saved.at("invite").get<std::string>()).value(),
                        .listen = Address::parse(saved.value("listen", "")),
                        .advertise = Address::parse(saved.value("advertise", "")),
                        .founder = saved.at("founder"),
                        .joined = saved.at("joined")};
  if (const auto right = saved.find("right_to_found"); right != saved.end()) {
    membership.right_to_found = {right->at("peers"),
                                 std::chrono::sys_seconds(std::chrono::seconds(right->at("granted").get<int64_t>()))};
  }
  return membership;
}

}  // namespace

std::optional<Membership> Membership::load(const std::filesystem::path& data) {
  const std::filesystem::path file = data / kFileName;
  const std::optional<std::string> line = read_trimmed(file);
  if (!line) {
    return std::nullopt;
  }
  try {
    const nlohmann::json saved = nlohmann::json::parse(*line);
    if (saved.at("format") == kFormat) {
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
  }
  if (right_to_found) {
    saved["right_to_found"] = {{"peers", right_to_found->peers},
                               {"granted", right_to_found->granted.time_since_epoch().count()}};
  }
  write_secret(data / kFileName, saved.dump());
}

}  // namespace mosaic::app
