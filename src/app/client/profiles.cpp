#include "app/client/profiles.h"

#include <fmt/format.h>

#include "app/client/output.h"
#include "app/http/profile_routes.h"

namespace mosaic::app::client {
namespace {

// Empty if it says nothing.
std::string describe_profile(const Json& profile) {
  return describe_texts(profile, {{"name", "\"{}\""}, {"url", "<{}>"}, {"contact", "({})"}});
}

}  // namespace

void show_or_change_profile(const PeerOptions& peer, const ProfileOptions& options) {
  PeerClient client(peer);
  const std::string target = with_parameters(
      "/v1/profile",
      {{"publisher", options.publisher}, {"name", options.name}, {"url", options.url}, {"contact", options.contact}});
  const Json profile = options.name || options.url || options.contact
                           ? client.save({.method = "PATCH", .target = target})
                           : client.call({.target = target}, "contact");
  const std::string claim = describe_profile(profile);
  print_answer(peer, profile,
               fmt::format("{}  {}\n", shown(profile.at("publisher")), claim.empty() ? "has no profile" : claim));
}

void Profiles::read(const PeerOptions& peer) {
  std::fflush(stdout);
  PeerOptions hurried = peer;
  hurried.patience_s = 0;
  PeerClient client(hurried);
  const std::vector<std::string> keys(keys_.begin(), keys_.end());
  size_t unread = keys.size();
  for (size_t first = 0; first < keys.size() && unread == keys.size() - first; first += kMaxProfilesAtOnce) {
    const auto some = std::span(keys).subspan(first, std::min(kMaxProfilesAtOnce, keys.size() - first));
    const std::string target =
        fmt::format("/v1/profiles?publisher={}", percent_encode(fmt::format("{}", fmt::join(some, ","))));
    try {
      const Json answer = client.call({.target = target}, "profiles");
      for (const auto& [key, profile] : answer["profiles"].items()) {
        --unread;
        if (!describe_profile(profile).empty()) {
          profiles_[key] = profile;
        }
      }
    } catch (const CommandError&) {
      break;
    }
  }
  if (unread > 0) {
    fmt::print(stderr, "note: {} could not be read; `mosaic profile KEY` waits longer\n", counted(unread, "profile"));
  }
}

std::string Profiles::name_of(const Json& listing) const {
  const auto found = profiles_.find(listing.value("publisher", ""));
  return found == profiles_.end() ? "" : found->second.value("name", "");
}

std::string Profiles::describe_origin(const Json& listing) const {
  const Json origin{
      {"since", listing.value("published_at", "")}, {"key", listing.at("publisher")}, {"name", name_of(listing)}};
  return describe_texts(origin, {{"since", "since {}"}, {"key", "by {}"}, {"name", "\"{}\""}});
}

std::string Profiles::legend() const {
  std::string text = profiles_.empty() ? "" : "\nWhat these publishers say of themselves, which nobody has checked:\n";
  for (const auto& [key, profile] : profiles_) {
    text += fmt::format("  {}  {}\n", printable(key), describe_profile(profile));
  }
  return text;
}

void Profiles::add_to(Json& answer) const {
  if (!profiles_.empty()) {
    answer["profiles"] = profiles_;
  }
}

}  // namespace mosaic::app::client
