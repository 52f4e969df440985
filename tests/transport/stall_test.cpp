// A peer whose disk has stalled is silent, but for its own searches.
#include "tests/transport/pair.h"

namespace mosaic::transport {
namespace {

class StalledDisk : public Pair, public testing::WithParamInterface<Priority> {
 protected:
  const Method method{.id = kEcho.id, .priority = GetParam()};
};

TEST_P(StalledDisk, HandlesNoRequest) {
  ASSERT_TRUE(call(method, "before"));
  server_host.disk().set_stalled(true);
  EXPECT_FALSE(call(method, "during"));
  EXPECT_EQ(handled, 1);
  server_host.disk().set_stalled(false);
  EXPECT_TRUE(call(method, "after"));
}

TEST_P(StalledDisk, SendsOnlySearches) {
  client_host.disk().set_stalled(true);
  const std::string body = noise(20'000);
  const bool is_search = GetParam() == Priority::search;
  EXPECT_EQ(call(method, body) == body, is_search);
  EXPECT_EQ(handled, is_search ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(Of, StalledDisk,
                         testing::Values(Priority::control, Priority::search, Priority::write, Priority::background));

}  // namespace
}  // namespace mosaic::transport
