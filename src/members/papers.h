#pragma once

#include "members/bans.h"
#include "members/credentials.h"
#include "members/kept_file.h"
#include "members/traffic_keys.h"

namespace mosaic::members {

// All that a run knows of its standing: its card, the orders and the traffic key. The file `orders` keeps the last two.
class Papers {
 public:
  static constexpr const char* kFileName = "orders";

  // Throws UnreadableFile.
  Papers(Runtime& runtime, const Credentials& credentials);

  const Credentials& credentials() const { return credentials_; }
  const SigningKey& signing_key() const { return signing_key_; }
  // The one that this run shows for a key.
  const Card& card() const { return card_; }
  // The one that is to count once the network has closed. It differs for a client of the standing invite.
  const Card& lasting_card() const { return lasting_card_; }
  // The network has closed, and the next run will show that one.
  bool has_new_role() const { return lasting_card_.role != card_.role && ledger_.keeps(lasting_card_.id()); }
  // This run's does not count, and the next run's will.
  bool has_a_better_card() const;
  uint64_t run_number() const { return run_number_; }
  const Ledger& ledger() const { return ledger_; }
  TrafficKeys& traffic_keys() { return traffic_keys_; }
  // The newest. Nothing until a holder has given one, unless this one has the standing invite.
  const std::optional<wire::Key>& key() const { return key_; }
  Time key_made() const { return key_made_; }
  Bans bans() const { return key_ ? Bans::of(*key_, ledger_) : Bans(); }
  // The same at all peers with the same orders and key.
  uint64_t digest() const { return ledger_.digest() ^ fingerprint(); }
  uint64_t fingerprint() const { return key_ ? key_->fingerprint() : 0; }

  Ledger::Verdict add(const Order& order);
  // Takes a holder's key if it is the better one. If neither covers the other, a holder makes a third.
  void consider(wire::Key offered, Duration age);
  // REQUIRES: this is a holder, and the bans cover its present ones.
  void make_key(const Bans& bans);

  // Of the lineage that the orders and the key hold in. Zero if it is unknown.
  uint64_t lineage_root() const { return lineage_root_; }
  // This is a peer of that lineage, and its orders hold there.
  void note_joined(uint64_t root);
  // Makes way for that lineage's orders and key. Those of another stop counting, but for the first stewards. A folder
  // that has ever joined brings them along.
  void change_sides(uint64_t root);
  // The orders that are added from now on are another lineage's. They are not saved, and last until `give_back`.
  void borrow();
  void give_back();
  bool is_borrowing() const { return before_loan_.has_value(); }
  std::vector<std::string> take_brought_along();
  // Puts one of those back.
  void keep_bringing(std::string order) { brought_along_.push_back(std::move(order)); }

  // `handler` runs soon after each change.
  void on_change(std::function<void()> handler) { on_change_ = std::move(handler); }
  bool is_saved() const { return file_.is_saved(); }
  Task<bool> is_saved_by(Time deadline) { return file_.is_saved_by(deadline); }

 private:
  // Returns the key, and fills in the rest.
  std::optional<wire::Key> read_file();
  std::string file_contents() const;
  Card standing_card(Role role) const;
  Card choose_card() const;
  void use(wire::Key key, Time made);
  void note_change();

  Runtime& runtime_;
  const Credentials credentials_;
  const SigningKey signing_key_;
  const uint64_t run_number_;
  Ledger ledger_;
  uint64_t lineage_root_ = 0;
  bool has_joined_ = false;
  std::vector<std::string> brought_along_;
  std::optional<Ledger> before_loan_;
  KeptFile file_;
  std::optional<wire::Key> key_;
  const Card card_;
  const Card lasting_card_;
  Time key_made_;
  TrafficKeys traffic_keys_;
  std::function<void()> on_change_ = [] {};
  Timer telling_;
};

// Whether a holder with these bytes in its file `orders` knows its network to be closed.
bool tells_of_closing(std::string_view orders_file);

}  // namespace mosaic::members
