// What a data folder remembers of its network. docs/formats/peer-files.md describes the file.
#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "app/peer/invite.h"
#include "members/credentials.h"

namespace mosaic::app {

// `mosaic init` grants it. It expires, the first start uses it up, and copying the folder leaves it behind, so that an
// old copy of the founder's folder cannot found a second network that answers "nothing found".
struct RightToFound {
  static constexpr std::chrono::minutes kLifetime{10};

  size_t peers = 0;
  // Since the machine's boot. A calendar may go back along with the disk.
  std::chrono::seconds granted{};
  // The inode and the time of birth of a file in the folder, which no copy of that file has, and the id of that boot.
  std::string seal;

  // Throws std::runtime_error.
  static RightToFound grant(const std::filesystem::path& data, size_t peers);
  // Whether it is valid. It is not afterwards.
  bool use(const std::filesystem::path& data) const;
};

// An option of `mosaic peer`, as it was last given.
struct KeptOption {
  std::vector<std::string> values;
  bool from_config_file = false;

  bool operator==(const KeptOption&) const = default;
};
// By name, without the dashes.
using KeptOptions = std::map<std::string, KeptOption>;

// The key that a peer last published under.
struct KnownPublisher {
  // In hexadecimal.
  std::string id;
  std::filesystem::path key_file;
};

members::Seed new_member_seed();

struct Membership {
  Invite invite;
  // As last given, for a start without them.
  std::optional<Address> listen;
  std::optional<Address> advertise;
  bool advertise_is_from_config_file = false;
  // Whether `mosaic init` made this folder.
  bool founder = false;
  std::optional<RightToFound> right_to_found;
  // Whether this peer has seen the network exist.
  bool joined = false;
  KeptOptions options;
  std::optional<KnownPublisher> publisher;
  // Of the peer's own key.
  members::Seed member_seed = new_member_seed();
  // If it came by an invite that runs out.
  std::optional<members::Admission> admission;
  // The ids of those whose cards it had before, in hexadecimal.
  std::set<std::string> former_invites{};
  // The founder's, which names the first steward.
  std::string first_order;
  // The one by which it joined, if this start has given another. It is not saved.
  std::optional<Invite> earlier_invite;
  // The folder never joined, and had another network's invite until this start. Nor is this saved.
  bool abandons_a_founding = false;

  members::Credentials credentials(bool is_client) const;

  // What was advertised for another address does not lead to this one.
  void move_to(Address new_listen) {
    if (std::exchange(listen, new_listen) != new_listen) {
      advertise.reset();
    }
  }

  // Nothing if the folder has no such file. Both throw std::runtime_error, and `load` DamagedMembership in particular.
  static std::optional<Membership> load(const std::filesystem::path& data);
  // Needs no room on the disk if nothing has changed.
  void save(const std::filesystem::path& data) const;
};

// Whether the folder's peer has left its network, or was expelled. The marks are empty files, so a full disk still
// takes them.
bool has_left(const std::filesystem::path& data);
bool was_expelled(const std::filesystem::path& data);
// Durable on return. They throw std::runtime_error.
void set_has_left(const std::filesystem::path& data, bool left);
void mark_as_expelled(const std::filesystem::path& data);
// Likewise. For a folder that never joined, before it saves another network's invite: the orders hold the old key.
void forget_orders(const std::filesystem::path& data);

class DamagedMembership : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace mosaic::app
