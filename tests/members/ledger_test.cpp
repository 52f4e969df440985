#include <gtest/gtest.h>

#include "tests/members/orders.h"

namespace mosaic::members {
namespace {

using Verdict = Ledger::Verdict;

constexpr search::ImageId kImage{.tail = 1};
constexpr search::ImageId kOtherImage{.tail = 2};

class Ledgers : public ::testing::Test {
 protected:
  Ledgers() { ledger.add(first_order(root, ann)); }

  wire::Order replacing(std::vector<PublicKey> keys, uint32_t need) const {
    wire::Order order = ledger.next_order();
    order.mutable_stewards()->set_keys(pack_set(std::move(keys)));
    order.mutable_stewards()->set_need(need);
    order.mutable_stewards()->set_upheld(ledger.orders_of_this_term());
    return order;
  }
  void expel(std::vector<MemberId> members, std::vector<CardId> kept) {
    wire::Order order = ledger.next_order();
    order.mutable_expulsion()->set_members(pack_set(std::move(members)));
    order.mutable_expulsion()->set_kept(pack_set(std::move(kept)));
    ASSERT_EQ(ledger.add(signed_by(order, {ann})), Verdict::added);
  }

  const SigningKey root = root_key_of(kSecret);
  const SigningKey ann = key_number(1);
  const SigningKey ben = key_number(2);
  const SigningKey cyd = key_number(3);
  const SigningKey dee = key_number(4);
  Ledger ledger{root.id()};
};

TEST_F(Ledgers, AnOrderNeedsEnoughDistinctPresentStewards) {
  const wire::Order change = replacing({ben.id(), cyd.id(), dee.id()}, 2);
  EXPECT_EQ(ledger.add(signed_by(change, {ben, cyd})), Verdict::lacks_signatures);
  EXPECT_EQ(ledger.add(signed_by(change, {ann, ben})), Verdict::lacks_signatures);
  const wire::Order backdated = blocking(ledger, {kImage});
  const wire::Order rival = replacing({ann.id()}, 1);
  ASSERT_EQ(ledger.add(signed_by(change, {ann, ben, cyd})), Verdict::added);
  EXPECT_EQ(ledger.add(signed_by(backdated, {ann})), Verdict::lacks_mandate);
  EXPECT_EQ(ledger.add(signed_by(rival, {ann})), Verdict::lacks_mandate);

  const wire::Order block = blocking(ledger, {kImage});
  EXPECT_EQ(ledger.add(signed_by(block, {ben, ann, root})), Verdict::lacks_signatures);
  const std::string once = signed_by(block, {ben}).bytes();
  EXPECT_EQ(ledger.add(Order::parse(once + once).value()), Verdict::lacks_signatures);
  EXPECT_TRUE(ledger.blocks().images.empty());
  EXPECT_EQ(ledger.add(signed_by(block, {ben, dee})), Verdict::added);
  EXPECT_TRUE(ledger.blocks().images.contains(kImage));
}

TEST_F(Ledgers, AMinorityOfStewardsIsNeverEnough) {
  EXPECT_FALSE(Order::draft(replacing({ann.id(), ben.id()}, 1)));
  EXPECT_FALSE(Order::draft(replacing({ann.id(), ben.id()}, 3)));
  EXPECT_FALSE(Order::draft(replacing({}, 0)));
}

TEST_F(Ledgers, TheStandingInviteOnlyNamesTheFirstStewards) {
  EXPECT_EQ(ledger.add(first_order(root, ben)), Verdict::lacks_mandate);
  Ledger blank(root.id());
  EXPECT_EQ(blank.add(signed_by(blocking(blank, {kImage}), {root})), Verdict::lacks_mandate);
  EXPECT_EQ(blank.add(first_order(root_key_of({8}), ann)), Verdict::lacks_mandate);
}

TEST_F(Ledgers, TheSequenceOfArrivalDoesNotMatter) {
  std::vector<Order> orders;
  for (const bool lifts : {false, true}) {
    ledger.add(orders.emplace_back(signed_by(blocking(ledger, {kImage}, lifts), {ann})));
  }
  // The change was drafted without knowing of this one.
  orders.push_back(signed_by(blocking(ledger, {kOtherImage}), {ann}));
  ledger.add(orders.emplace_back(signed_by(replacing({ben.id()}, 1), {ann, ben})));
  std::array sequence{0, 1, 2, 3};
  do {
    Ledger other(root.id());
    other.add(first_order(root, ann));
    std::ranges::for_each(sequence, [&](int index) { other.add(orders[index]); });
    EXPECT_EQ(other.entries(), ledger.entries());
    EXPECT_EQ(other.digest(), ledger.digest());
    EXPECT_TRUE(other.blocks().images.empty());
  } while (std::ranges::next_permutation(sequence).found);
}

TEST_F(Ledgers, ACardOutlivesItsSignerOnlyIfItIsKept) {
  const Card sponsor = Card{.key = ben.id()}.signed_by(root);
  const auto card_of = [&](const SigningKey& key) { return Card{key.id(), sponsor.member()}.signed_by(ben); };
  EXPECT_TRUE(ledger.admits(sponsor));
  EXPECT_FALSE(ledger.admits(sponsor.signed_by(ben)));
  EXPECT_FALSE(ledger.admits(card_of(cyd)));
  EXPECT_FALSE(ledger.admits(card_of(cyd).signed_by(root)));
  wire::Order appointment = ledger.next_order();
  appointment.set_sponsor(std::string(bytes_of(sponsor)));
  ledger.add(signed_by(appointment, {ann}));

  expel({}, {sponsor.id()});
  EXPECT_TRUE(ledger.admits(sponsor));
  EXPECT_FALSE(ledger.admits(Card{.key = dee.id()}.signed_by(root)));
  EXPECT_TRUE(ledger.admits(card_of(dee)));

  expel({sponsor.member()}, {card_of(cyd).id()});
  EXPECT_FALSE(ledger.admits(sponsor));
  EXPECT_FALSE(ledger.admits(card_of(dee)));
  EXPECT_TRUE(ledger.admits(card_of(cyd)));
  EXPECT_FALSE(ledger.admits(card_of(cyd).signed_by(cyd)));
}

}  // namespace
}  // namespace mosaic::members
