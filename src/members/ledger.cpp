#include "members/ledger.h"

#include "members/packed.h"

namespace mosaic::members {
namespace {

bool has_quorum(const Order& order, const wire::Order::Stewards& stewards) {
  return order.count_signers(stewards.keys()) >= stewards.need();
}

template <typename Subject>
void apply_block(std::map<Subject, std::string>& blocked, std::string_view subjects, const wire::Order& order,
                 size_t& bytes) {
  constexpr size_t kBytesOfANode = 112;
  for (const Subject& subject : list_in<Subject>(subjects)) {
    if (const auto earlier = blocked.extract(subject)) {
      bytes -= kBytesOfANode + earlier.mapped().size();
    }
    if (!order.block().lifts()) {
      blocked[subject] = order.reason();
      bytes += kBytesOfANode + order.reason().size();
    }
  }
}

template <typename Subject>
bool are_all(bool is_blocked, const std::map<Subject, std::string>& blocked, std::string_view subjects) {
  return std::ranges::all_of(list_in<Subject>(subjects),
                             [&](const Subject& subject) { return blocked.contains(subject) == is_blocked; });
}

}  // namespace

bool names(const wire::Order::Expulsion& expulsion, const MemberId& member, const InviteId& invite) {
  return set_contains(expulsion.members(), member) || set_contains(expulsion.invites(), invite);
}

Ledger::Ledger(const PublicKey& root) : root_(root), terms_{{.mandate = mandate_of(root)}} {
  terms_.front().stewards.set_keys(std::string(bytes_of(root)));
  terms_.front().stewards.set_need(1);
}

Ledger::Verdict Ledger::add(const Order& order) {
  const wire::Order& text = order.text();
  const size_t term = std::ranges::find(terms_, order.mandate(), &Term::mandate) - terms_.begin();
  Entry entry{(2 * term) + (text.has_stewards() ? 1 : 0), text.serial(), order.id(), {}};
  const auto next = std::ranges::lower_bound(entries_, entry);
  if (next != entries_.end() && next->id == entry.id) {
    return Verdict::known;
  }
  const bool is_over = term + 1 < terms_.size();
  if (term == terms_.size() || (term == 0 && !text.has_stewards()) ||
      (is_over && (text.has_stewards() || !set_contains(terms_[term + 1].stewards.upheld(), entry.id)))) {
    return Verdict::lacks_mandate;
  }
  if (!has_quorum(order, terms_[term].stewards) || (text.has_stewards() && !has_quorum(order, text.stewards()))) {
    return Verdict::lacks_signatures;
  }
  const bool is_last = next == entries_.end();
  entry.bytes = order.bytes();
  entries_.insert(next, std::move(entry));
  // Peers that got the new stewards first have refused these.
  const auto is_revoked = [&](const Entry& earlier) {
    return earlier.place == 2 * term && !set_contains(text.stewards().upheld(), earlier.id);
  };
  if ((text.has_stewards() && std::erase_if(entries_, is_revoked) > 0) || !is_last) {
    apply_all_again();
  } else {
    apply(order);
  }
  return Verdict::added;
}

std::vector<std::string> Ledger::remove_all_but_the_first() {
  std::vector<std::string> removed;
  for (Entry& entry : entries_ | std::views::drop(1)) {
    removed.push_back(std::move(entry.bytes));
  }
  entries_.resize(entries_.size() - removed.size());
  apply_all_again();
  return removed;
}

void Ledger::apply(const Order& order) {
  const wire::Order& text = order.text();
  digest_ = digest_with(digest_, order.id());
  bytes_ += sizeof(Entry) + order.bytes().size();
  if (text.has_stewards()) {
    terms_.push_back({order.id(), text.stewards()});
  } else if (const std::optional<Card> card = unpack<Card>(text.sponsor())) {
    sponsors_.emplace(card->member(), *card);
  } else if (text.has_expulsion()) {
    expulsions_[order.id()] = text;
  }
  for (const std::string& route : text.revocation().routes()) {
    revoked_routes_.push_back(dht::RouteName::parse(route).value());
  }
  apply_block(blocks_.images, text.block().images(), text, bytes_);
  apply_block(blocks_.publishers, text.block().publishers(), text, bytes_);
}

void Ledger::apply_all_again() {
  terms_.resize(1);
  digest_ = 0;
  bytes_ = 0;
  sponsors_.clear();
  expulsions_.clear();
  blocks_ = {};
  revoked_routes_.clear();
  for (const Entry& entry : entries_) {
    apply(*Order::parse(entry.bytes));
  }
}

bool Ledger::fulfils(const wire::Order::Block& block) const {
  return are_all(!block.lifts(), blocks_.images, block.images()) &&
         are_all(!block.lifts(), blocks_.publishers, block.publishers());
}

uint64_t Ledger::digest_with(uint64_t digest, const OrderId& id) {
  return digest ^ ByteReader(bytes_of(id)).read<uint64_t>();
}

uint64_t Ledger::digest_of(size_t count) const {
  uint64_t digest = digest_;
  for (const Entry& entry : entries_ | std::views::drop(count)) {
    digest = digest_with(digest, entry.id);
  }
  return digest;
}

wire::Order Ledger::next_order() const {
  wire::Order order;
  order.set_mandate(std::string(bytes_of(mandate())));
  order.set_serial(entries_.empty() ? 0 : entries_.back().serial + 1);
  return order;
}

std::string Ledger::orders_of_this_term() const {
  std::vector<OrderId> ids;
  for (const Entry& entry : entries_) {
    if (entry.place == 2 * (terms_.size() - 1)) {
      ids.push_back(entry.id);
    }
  }
  return pack_set(std::move(ids));
}

const wire::Order* Ledger::expulsion_of(const MemberId& member, const InviteId& invite) const {
  for (const wire::Order& order : expulsions_ | std::views::values) {
    if (names(order.expulsion(), member, invite)) {
      return &order;
    }
  }
  return nullptr;
}

const Card* Ledger::sponsor(const MemberId& id) const {
  const auto found = sponsors_.find(id);
  return found != sponsors_.end() ? &found->second : nullptr;
}

bool Ledger::may_sponsor(const MemberId& sponsor) const {
  const Card* card = this->sponsor(sponsor);
  return card != nullptr && expulsion_of(sponsor, card->invite()) == nullptr;
}

bool Ledger::keeps(const CardId& card) const {
  return std::ranges::any_of(expulsions_ | std::views::values,
                             [&](const wire::Order& order) { return set_contains(order.expulsion().kept(), card); });
}

bool Ledger::ends_sponsor(const wire::Order::Expulsion& expulsion, const MemberId& sponsor) const {
  const Card* card = this->sponsor(sponsor);
  return card == nullptr || names(expulsion, sponsor, card->invite());
}

bool Ledger::ends_any_sponsor(const wire::Order::Expulsion& expulsion) const {
  return !is_closed() || std::ranges::any_of(sponsors_ | std::views::keys, [&](const MemberId& id) {
    return ends_sponsor(expulsion, id) && may_sponsor(id);
  });
}

bool Ledger::is_ended_by(const wire::Order::Expulsion& expulsion, const Standing& standing) const {
  return names(expulsion, standing.member, standing.invite) ||
         (ends_sponsor(expulsion, standing.sponsor) && !keeps(standing.card) &&
          !set_contains(expulsion.kept(), standing.card));
}

bool Ledger::has_ended(const Standing& standing) const {
  return std::ranges::any_of(expulsions_ | std::views::values,
                             [&](const wire::Order& order) { return is_ended_by(order.expulsion(), standing); });
}

bool Ledger::admits(const Card& card) const {
  const Card* signer = sponsor(card.sponsor);
  return (signer != nullptr || card.sponsor == MemberId()) && !has_ended(card.standing()) &&
         card.is_signed_by(signer != nullptr ? signer->key : root_);
}

}  // namespace mosaic::members
