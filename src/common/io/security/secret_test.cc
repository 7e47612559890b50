#include "common/io/security/secret.h"

#include <gmock/gmock.h>

#include "common/io/security/test_meeting.h"
#include "common/io/security/test_tls.h"

namespace weir::io {
namespace {

using testing::EndsWith;

// The password, or why the file is refused.
std::string PasswordIn(const std::string& text) {
  const TestAuthority files;
  const auto password = Secret::Read("--password-file", files.Write("password", text));
  return password.ok() ? password->text() : password.status().ToString();
}

TEST(Secret, LeavesOutWhatEditorsAdd) {
  for (const char* text : {"my word", "my word\n", "my word\r\n", "my word \n", "my word\n\n\t\n",
                           "\n my word", "\ufeffmy word\r\n"}) {
    EXPECT_EQ(PasswordIn(text), "my word");
  }
}

TEST(Secret, SaysWhyAFileIsOfNoUse) {
  EXPECT_THAT(PasswordIn(" \n"), EndsWith("/password must hold more than white space"));
  EXPECT_THAT(PasswordIn({"\xff\xfep\0w\0", 6}), EndsWith("UTF-16; save it as UTF-8"));
  EXPECT_THAT(PasswordIn(std::string(4097, 'x')), EndsWith("must hold at most 4096 bytes"));
}

TEST(Secret, MaySpanLines) {
  EXPECT_EQ(PasswordIn("wrapped\nbase64\n"), "wrapped\nbase64");
  EXPECT_THAT(PasswordIn("word\nalso: \n"), EndsWith("on each side of \"also:\""));
}

TEST(Secret, ANodeAcceptsEachTextAndACallerProvesTheFirst) {
  const TestAuthority files;
  const Secret secret = *Secret::Read("--secret-file", files.Write("secret", "old\r\nalso: new\n"));
  for (const char* text : {"old", "new"}) {
    EXPECT_EQ(Meet({text}, {secret}, Service::kVerbs), "trusted");
    EXPECT_EQ(Meet({.password = text}, {"s", secret}, Service::kOwner), "untrusted");
  }
  EXPECT_THAT(Meet({"other"}, {secret}, Service::kVerbs), Refused("wrong cluster secret"));
  EXPECT_EQ(Meet({secret}, {"old"}, Service::kVerbs), "trusted");
  EXPECT_THAT(Meet({secret}, {"new"}, Service::kVerbs), Refused("wrong cluster secret"));
}

TEST(Secret, FollowsItsFileWhileThatIsOfUse) {
  const TestAuthority files;
  const std::string path = files.Write("secret", "old");
  const Secret secret = *Secret::Read("--secret-file", path);
  for (const char* text : {"new", ""}) {
    files.Write("secret", text);
    secret.Reread();
    EXPECT_THAT(secret.accepted(), testing::ElementsAre("new"));
  }
  std::filesystem::remove(path);
  secret.Reread();
  EXPECT_EQ(secret.text(), "new");
}

}  // namespace
}  // namespace weir::io
