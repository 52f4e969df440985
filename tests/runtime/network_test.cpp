#include "runtime/network.h"

#include <gtest/gtest.h>

namespace mosaic {
namespace {

TEST(Address, ReadsWhatItWrites) {
  const Address address{.host = 0xc0a80102, .port = 65535};
  EXPECT_EQ(address.text(), "192.168.1.2:65535");
  EXPECT_EQ(Address::parse(address.text()), address);
}

TEST(Address, RejectsAnythingElse) {
  for (const char* text : {"", "1.2.3.4", "1.2.3.4:", "1.2.3:5", "1.2.3.256:5", "1.2.3.4:65536", "1.2.3.4:-1",
                           "1.2.3.4:5x", "localhost:5"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

}  // namespace
}  // namespace mosaic
