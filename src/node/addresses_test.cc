#include "node/addresses.h"

#include <gmock/gmock.h>

namespace weir::node {
namespace {

using testing::HasSubstr;

NodeOptions Loopback() { return {.name = "n", .listen = "127.0.0.1:1", .metrics = "[::1]:2"}; }

TEST(Exposure, EveryPortBeyondLoopbackNeedsCredentials) {
  EXPECT_TRUE(CheckExposure(Loopback(), "127.0.0.1:3").ok());
  EXPECT_FALSE(CheckExposure(Loopback(), "[::]:3").ok());
  for (const auto port : {&NodeOptions::listen, &NodeOptions::metrics}) {
    NodeOptions options = Loopback();
    options.advertise = "host:1";
    options.*port = "0.0.0.0:9";
    EXPECT_THAT(CheckExposure(options, "").ToString(), HasSubstr("--secret-file"));
    options.access.credentials.secret = "s";
    EXPECT_TRUE(CheckExposure(options, "").ok());
    EXPECT_THAT(CheckExposure(options, "127.0.0.1:3").ToString(), HasSubstr("--password-file"));
    options.access.credentials.password = "p";
    EXPECT_TRUE(CheckExposure(options, "127.0.0.1:3").ok());
  }
}

TEST(Exposure, HalfOfTheCredentialsIsRefusedOnLoopbackToo) {
  NodeOptions options = Loopback();
  options.access.credentials = {.password = "p"};
  EXPECT_THAT(CheckExposure(options, "").ToString(), HasSubstr("--secret-file"));
  EXPECT_THAT(CheckExposure(options, "127.0.0.1:3").ToString(), HasSubstr("--secret-file"));
  options.access.credentials = {.secret = "s"};
  EXPECT_TRUE(CheckExposure(options, "").ok());
  EXPECT_THAT(CheckExposure(options, "127.0.0.1:3").ToString(), HasSubstr("--password-file"));
}

TEST(Exposure, RefusesMalformedNamesAndAddresses) {
  for (const char* name : {"", "a/b", "a b", "a\n"}) {
    NodeOptions options = Loopback();
    options.name = name;
    EXPECT_THAT(CheckExposure(options, "").ToString(), HasSubstr("--name"));
  }
  for (const char* address : {"", "host", ":1", "host:", "host:x", "host:65536"}) {
    EXPECT_FALSE(ParseAddress(address).ok()) << address;
  }
}

TEST(Addresses, AWildcardIsPublishedAsTheAdvertisedHost) {
  NodeOptions options{"n", {.credentials = {"s"}}, "0.0.0.0:0", "", "0.0.0.0:0"};
  EXPECT_THAT(CheckExposure(options, "").ToString(), HasSubstr("--advertise"));
  options.advertise = "host:0";
  EXPECT_EQ(Application(options, 5, 6).member.address, "host:5");
  EXPECT_EQ(Application(options, 5, 6).member.metrics, "host:6");
  options.advertise = "host:9";
  EXPECT_EQ(Application(options, 5, 6).member.address, "host:9");
  EXPECT_EQ(PublicAddress(options, "127.0.0.1:0", 7), "127.0.0.1:7");
}

}  // namespace
}  // namespace weir::node
