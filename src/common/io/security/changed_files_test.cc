#include <gmock/gmock.h>

#include "common/io/security/test_tls.h"
#include "common/io/security/users.h"

namespace weir::io {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// For a connection that logged in with the password "old" before those edits.
bool MayReadAfter(const std::vector<std::string>& edits) {
  const auto users = std::make_shared<Users>();
  EXPECT_TRUE(users->Replace("user u on >old ~k +@all").ok());
  Login login = Login::For(users, "u", PasswordDigest("old")).value();
  for (const std::string& text : edits) EXPECT_TRUE(users->Replace(text).ok());
  return login.user().readable.Contains("k");
}

TEST(ChangedFiles, ALoginGetsNothingOfALaterUserWithItsName) {
  EXPECT_FALSE(MayReadAfter({"", "user u on >new ~k +@all"}));
  EXPECT_FALSE(MayReadAfter({"user u off >old ~k +@all", "user u on >new ~k +@all"}));
  EXPECT_FALSE(MayReadAfter({"user u on >new ~k* +@all"}));
}

TEST(ChangedFiles, ALoginOutlastsANewPasswordAndReturnsWithItsOwn) {
  EXPECT_TRUE(MayReadAfter({"user u on >new ~k +@all"}));
  EXPECT_TRUE(MayReadAfter({"user u on >old >new ~k +@all", "user u on >new ~k* +@all"}));
  EXPECT_TRUE(MayReadAfter({"", "user u on >old ~k* +@all"}));
}

TEST(ChangedFiles, AnIdleLoginMissesNoReturnOfItsUser) {
  EXPECT_TRUE(MayReadAfter(
      {"user u off >old ~k +@all", "user u on >old ~k +@all", "user u on >new ~k +@all"}));
}

TEST(ChangedFiles, AFormerPasswordGivesNoNewLogin) {
  const auto users = std::make_shared<Users>();
  EXPECT_TRUE(users->Replace("user u on >old ~k +@all").ok());
  EXPECT_TRUE(users->Replace("user u on >new ~k +@all").ok());
  EXPECT_FALSE(Login::For(users, "u", PasswordDigest("old")));
}

TEST(ChangedFiles, AStrayLineBesideAPasswordIsRefusedByItsNumber) {
  const TestAuthority files;
  const Secret secret = *Secret::Read("--password-file", files.Write("password", "hunter2"));
  for (const auto& [text, line] : {std::pair("hunter2\n# also: hunter1\n", "line 2"),
                                   {"hunter2\n  also: hunter1\n", "line 2"},
                                   {"hunter2\r\nAlso: hunter1\r\n", "line 2"},
                                   {"hunter2\nalso hunter1\n", "line 2"},
                                   {"hunter2\nalso: hunter3\n\n# since May\n", "line 4"},
                                   {"also: hunter3\n", "line 1"},
                                   {"hunter2 also: hunter3\n", "line 1"},
                                   {"hunter3\nhunter2\n", "line 2"}}) {
    files.Write("password", text);
    secret.Reread();
    EXPECT_THAT(secret.accepted(), ElementsAre("hunter2"));
    EXPECT_THAT(RefusedFile::All(), ElementsAre(AllOf(HasSubstr(line), Not(HasSubstr("hunter")))))
        << text;
  }
  files.Write("password", "hunter2\n\nalso: wrapped\nbase64\n");
  secret.Reread();
  EXPECT_THAT(secret.accepted(), ElementsAre("hunter2", "wrapped\nbase64"));
  EXPECT_THAT(RefusedFile::All(), IsEmpty());
  EXPECT_FALSE(Secret::Read("--password-file", files.Write("other", "new\n# also: old")).ok());
}

TEST(ChangedFiles, AProxyTakesNoCertificateThatIsWorseThanItsLast) {
  const TestAuthority ours;
  const TestAuthority theirs;
  const TlsContext::Files files = ours.Issue("proxy");
  const std::shared_ptr<TlsContext> context = *TlsContext::Load(files);
  ours.Issue("proxy", /*hosts=*/"");
  EXPECT_THAT(context->RequireProxy().ToString(), HasSubstr("extendedKeyUsage"));

  const TlsContext::Files foreign = theirs.Issue("proxy");
  EXPECT_TRUE(
      TlsContext::Load({ours.ca(), foreign.cert, foreign.key}).value()->RequireProxy().ok());
  std::filesystem::rename(foreign.cert, files.cert);
  std::filesystem::rename(foreign.key, files.key);
  EXPECT_FALSE(context->RequireProxy().ok());
  EXPECT_THAT(RefusedFile::All(), ElementsAre(HasSubstr("no authority in the CA file")));

  ours.Issue("proxy");
  EXPECT_TRUE(context->RequireProxy().ok());
  EXPECT_THAT(RefusedFile::All(), IsEmpty());
}

}  // namespace
}  // namespace weir::io
