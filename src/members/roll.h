#pragma once

#include <map>
#include <span>

#include "dht/directory/directory.h"
#include "members/papers.h"

namespace mosaic::members {

// A member, as a holder last saw it.
struct Sighting {
  Standing standing;
  dht::PeerId peer{};
  uint32_t host = 0;
  uint16_t port = 0;
  Role role = Role::hold;
  // It runs as no client.
  uint8_t holds = 0;
  // Unix time.
  int64_t seen = 0;

  Address address() const { return {host, port}; }
};

// Who the members are. No peer keeps the whole list: each member checks in with a few holders, so that it is known
// while it is off or a client, and whoever needs the list asks all holders.
class Roll {
 public:
  // The holders that follow a member's id on the ring.
  static constexpr size_t kRegistrars = 3;
  static constexpr transport::Method kCheckIn{70, transport::Priority::background};
  static constexpr transport::Method kSightings{71, transport::Priority::write};

  // A peer `is_new` if it has yet to join. Throws UnreadableFile.
  Roll(Runtime& runtime, transport::Rpc& rpc, const dht::Directory& directory, const Papers& papers,
       bool is_new = false);

  Sighting own_sighting() const;
  // The latest sighting of each card that these holders know, their own included. Silent holders are passed over, and
  // the others are added to `answered`.
  Task<std::vector<Sighting>> ask(std::vector<dht::PeerInfo> holders, std::set<dht::PeerId>* answered = nullptr);
  // Sends each sighting to its registrars, if they have changed. It runs every few seconds, and a leaver calls it last.
  Task<> pass_on();
  // The packed ids of this holder, and of its successors on the ring whose sightings it has fetched. Empty if it has
  // not kept them since it joined.
  const std::string& neighbours_met() const { return neighbours_met_; }

 private:
  std::vector<dht::PeerInfo> registrars_of(const Sighting& member) const;
  Task<> keep_passing_on();
  Task<> meet_neighbours();
  void keep_if_newer(const Sighting& seen);
  Task<> await_routes();
  void keep(const Sighting& seen);
  void forget_oldest();
  Task<> keep_checking_in();
  bool take(const transport::Request& request);
  std::string packed_sightings() const;

  Runtime& runtime_;
  transport::Rpc& rpc_;
  const dht::Directory& directory_;
  const Papers& papers_;
  std::map<MemberId, Sighting> sightings_;
  // A digest of the runs that are known to have each.
  std::map<MemberId, uint64_t> passed_to_;
  // When it last had no sighting that the calendar calls too old.
  Time doubted_since_ = runtime_.clock.now();
  KeptFile file_;
  KeptFile neighbours_file_;
  std::string neighbours_met_;
  TaskScope tasks_;
};

}  // namespace mosaic::members
