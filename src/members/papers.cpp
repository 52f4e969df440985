#include "members/papers.h"

#include "members/boxes.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

wire::Key key_with(const Secret& secret) {
  wire::Key key;
  key.set_secret(std::string(bytes_of(secret)));
  key.set_fingerprint(ByteReader(bytes_of(hash_of(bytes_of(secret)))).read<uint64_t>());
  return key;
}

}  // namespace

Papers::Papers(Runtime& runtime, const Credentials& credentials)
    : runtime_(runtime),
      credentials_(credentials),
      signing_key_(credentials.seed),
      run_number_(runtime.random()),
      ledger_(credentials.admission ? credentials.admission->root : root_key_of(*credentials.network_secret).id()),
      file_(runtime, kFileName, [this] { return file_contents(); }),
      key_(read_file()),
      card_(choose_card()),
      lasting_card_(credentials.is_client && !credentials.admission && !ledger_.is_closed()
                        ? standing_card(Role::publish)
                        : card_),
      traffic_keys_(runtime, card_.role),
      telling_(runtime.clock) {
  std::optional<wire::Key> key = std::exchange(key_, std::nullopt);
  // Only stewards' orders bring about another key. One that was saved without any that count here is another network's.
  if ((!key || !ledger_.has_stewards()) && credentials.network_secret) {
    key = key_with(*credentials.network_secret);
  }
  if (key && card_.role == Role::hold) {
    use(std::move(*key), runtime.clock.now() - TrafficKeys::kStandsAloneAfter);
  }
  if (const std::optional<Order> first = Order::parse(credentials.first_order)) {
    ledger_.add(*first);
  }
}

std::optional<wire::Key> Papers::read_file() {
  wire::OrdersFile saved;
  saved.ParseFromString(file_.read());
  for (const std::string& bytes : saved.orders()) {
    if (const std::optional<Order> order = Order::parse(bytes)) {
      ledger_.add(*order);
    }
  }
  lineage_root_ = saved.lineage_root();
  has_joined_ = saved.has_joined();
  brought_along_.assign(saved.brought_along().begin(), saved.brought_along().end());
  return unpack<Secret>(saved.key().secret()) ? std::optional(saved.key()) : std::nullopt;
}

std::string Papers::file_contents() const {
  wire::OrdersFile saved;
  for (const Ledger::Entry& entry : (before_loan_ ? *before_loan_ : ledger_).entries()) {
    saved.add_orders(entry.bytes);
  }
  saved.set_lineage_root(lineage_root_);
  saved.set_has_joined(has_joined_);
  saved.mutable_brought_along()->Add(brought_along_.begin(), brought_along_.end());
  // A guest's is good for one run.
  if (key_ && card_.role == Role::hold) {
    *saved.mutable_key() = *key_;
  }
  return saved.SerializeAsString();
}

Card Papers::standing_card(Role role) const {
  return Card{.key = signing_key_.id(), .role = role}.signed_by(root_key_of(*credentials_.network_secret));
}

Card Papers::choose_card() const {
  if (credentials_.admission) {
    // Its sponsor may be one only on the side of a recovery that this peer has left.
    const Card& given = credentials_.admission->card;
    const bool falls_back = has_joined_ && credentials_.network_secret && !ledger_.admits(given) &&
                            ledger_.admits(standing_card(Role::hold));
    return falls_back ? standing_card(Role::hold) : given;
  }
  const auto is_kept_to = [this](Role role) {
    return ledger_.keeps(Card{.key = signing_key_.id(), .role = role}.id());
  };
  return standing_card(is_kept_to(Role::publish) && !is_kept_to(Role::hold) ? Role::publish : Role::hold);
}

bool Papers::has_a_better_card() const {
  return credentials_.admission && !ledger_.admits(card_) && ledger_.admits(choose_card());
}

Ledger::Verdict Papers::add(const Order& order) {
  const Ledger::Verdict verdict = ledger_.add(order);
  if (verdict == Ledger::Verdict::added) {
    note_change();
  }
  return verdict;
}

void Papers::consider(wire::Key offered, Duration age) {
  if (!unpack<Secret>(offered.secret())) {
    return;
  }
  const Bans own = bans();
  const Bans other = Bans::of(offered, ledger_);
  // This peer could pass the key on to one whom an unknown expulsion names.
  if (other.expulsions.size() * sizeof(OrderId) != offered.expulsions().size()) {
    return;
  }
  const bool own_covers = key_ && own.covers(other, ledger_);
  const bool other_covers = other.covers(own, ledger_);
  if (own_covers && (!other_covers || key_->fingerprint() >= offered.fingerprint())) {
    return;
  }
  if (other_covers || card_.role != Role::hold) {
    use(std::move(offered), runtime_.clock.now() - age);
    note_change();
  } else {
    make_key(own.joined_with(other, ledger_));
  }
}

void Papers::make_key(const Bans& bans) {
  wire::Key key = key_with(draw<Secret>(runtime_.random));
  bans.write_to(key);
  use(std::move(key), runtime_.clock.now());
  note_change();
}

void Papers::note_joined(uint64_t root) {
  if (!has_joined_ || lineage_root_ != root) {
    has_joined_ = true;
    lineage_root_ = root;
    file_.save_after(0s);
  }
}

void Papers::borrow() {
  if (!before_loan_) {
    before_loan_.emplace(ledger_);
  }
}

void Papers::give_back() {
  const std::optional<Ledger> own = std::exchange(before_loan_, std::nullopt);
  if (!own || own->digest() == ledger_.digest()) {
    return;
  }
  ledger_.remove_all_but_the_first();
  for (const Ledger::Entry& entry : own->entries()) {
    if (const std::optional<Order> order = Order::parse(entry.bytes)) {
      ledger_.add(*order);
    }
  }
  key_.reset();
  note_change();
}

void Papers::change_sides(uint64_t root) {
  give_back();
  if (lineage_root_ != 0) {
    std::vector<std::string> removed = ledger_.remove_all_but_the_first();
    if (has_joined_) {
      std::ranges::move(removed, std::back_inserter(brought_along_));
    }
    key_.reset();
  }
  lineage_root_ = root;
  note_change();
}

std::vector<std::string> Papers::take_brought_along() {
  if (!brought_along_.empty()) {
    file_.save_after(0s);
  }
  return std::exchange(brought_along_, {});
}

void Papers::use(wire::Key key, Time made) {
  traffic_keys_.add(*unpack<Secret>(key.secret()), made);
  key_ = std::move(key);
  key_made_ = made;
}

void Papers::note_change() {
  file_.save_after(0s);
  telling_.set(runtime_.clock.now(), on_change_);
}

bool tells_of_closing(std::string_view orders_file) {
  wire::OrdersFile saved;
  return saved.ParseFromString(KeptFile::contents_of(orders_file).value_or("")) && !saved.key().expulsions().empty();
}

}  // namespace mosaic::members
