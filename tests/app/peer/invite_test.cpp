#include "app/peer/invite.h"

#include <gtest/gtest.h>

namespace mosaic::app {
namespace {

const Invite kInvite{{1, 2, 3}, {{0x7f000001, 7100}, {0x0a000002, 65535}}};

TEST(Invites, SurviveAsTextEvenWhenAMailerWrapsThem) {
  std::string text = kInvite.text();
  text.insert(30, "\r\n");
  const std::optional<Invite> parsed = Invite::parse(text);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->secret, kInvite.secret);
  EXPECT_EQ(parsed->contacts, kInvite.contacts);
}

TEST(Invites, ThatRunOutAreReadWithOrWithoutTheirSponsorsId) {
  for (const std::optional sponsor : {std::optional(dht::PeerId{7}), std::optional<dht::PeerId>()}) {
    const Invite invite{.contacts = kInvite.contacts, .ticket = members::Ticket{.secret = {4}}, .sponsor = sponsor};
    const std::optional<Invite> parsed = Invite::parse(invite.text());
    ASSERT_TRUE(parsed);
    EXPECT_EQ(parsed->ticket->secret, invite.ticket->secret);
    EXPECT_EQ(parsed->sponsor, sponsor);
    EXPECT_EQ(parsed->contacts, invite.contacts);
  }
}

TEST(Invites, KeepTheIpv6HostsOfTheirContacts) {
  for (const std::optional<members::Ticket>& ticket : {std::optional<members::Ticket>(), {members::Ticket()}}) {
    Invite invite = kInvite;
    invite.ticket = ticket;
    invite.ipv6_hosts[invite.contacts.front()] = {0x20, 0x01, 0x0d, 0xb8};
    const std::optional<Invite> parsed = Invite::parse(invite.text());
    ASSERT_TRUE(parsed);
    EXPECT_EQ(parsed->contacts, invite.contacts);
    EXPECT_EQ(parsed->ipv6_hosts, invite.ipv6_hosts);
  }
}

TEST(Invites, AnyTypoOrCutIsNoticed) {
  const std::string text = kInvite.text();
  for (size_t i = 0; i < text.size(); ++i) {
    std::string mistyped = text;
    mistyped[i] = text[i] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(Invite::parse(mistyped)) << i;
    EXPECT_FALSE(Invite::parse(text.substr(0, i))) << i;
  }
}

}  // namespace
}  // namespace mosaic::app
