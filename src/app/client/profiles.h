// What publishers say of themselves, for commands.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "app/client/peer_client.h"

namespace mosaic::app::client {

struct ProfileOptions {
  // Empty for the peer's own.
  std::string publisher;
  // One that is not given stays.
  std::optional<std::string> name;
  std::optional<std::string> url;
  std::optional<std::string> contact;
};

// `mosaic profile`.
void show_or_change_profile(const PeerOptions& peer, const ProfileOptions& options);

// The profiles of the publishers whom a command's results name.
class Profiles {
 public:
  void note(const Json& listing) { keys_.insert(listing.at("publisher").get<std::string>()); }
  // The results are worth having without them, so it only says on standard error if some cannot be read soon.
  void read(const PeerOptions& peer);

  // Empty if that is unknown.
  std::string name_of(const Json& listing) const;
  // Its date, its publisher's key, and that one's name if it has been read.
  std::string describe_origin(const Json& listing) const;
  // A paragraph to follow the results. Empty if nobody has a profile.
  std::string legend() const;
  // Unless nobody has one.
  void add_to(Json& answer) const;

 private:
  std::set<std::string> keys_;
  // Those that say anything, by key.
  std::map<std::string, Json> profiles_;
};

}  // namespace mosaic::app::client
