#include "app/client/remote/destination.h"

#include <gtest/gtest.h>

namespace mosaic::app::client {
namespace {

// These only classify addresses, and connect to none.
TEST(Destination, TrustsTheUsersOwnNetwork) {
  for (const char* url : {"http://10.1.2.3", "http://127.0.0.1", "http://192.168.1.1", "http://[::1]",
                          "http://[fd00::1]", "http://[::ffff:172.16.0.1]"}) {
    const Destination destination = Destination::of(url);
    EXPECT_EQ(destination.private_addresses, 1U) << url;
    EXPECT_TRUE(destination.is_on_own_network()) << url;
  }
}

TEST(Destination, NeitherTrustsNorOpensAnAddressThatMayStandForAnother) {
  for (const char* url : {"http://[2002:cb00:7107::1]", "http://[2001:0:cb00:7107::1]", "http://[64:ff9b:1::cb00:7107]",
                          "http://198.18.0.7"}) {
    const Destination destination = Destination::of(url);
    EXPECT_EQ(destination.private_addresses, 1U) << url;
    EXPECT_FALSE(destination.is_on_own_network()) << url;
  }
}

}  // namespace
}  // namespace mosaic::app::client
