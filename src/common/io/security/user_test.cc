#include "common/io/security/test_meeting.h"
#include "common/io/security/users.h"

namespace weir::io {
namespace {

using testing::HasSubstr;

User Parsed(const std::string& rules) { return ParseUsers("user u " + rules).value().at("u"); }

TEST(KeySet, AgreesWithItsIntervalsInAnyOrder) {
  std::mt19937 random(1);
  const auto key = [](size_t number) { return std::string(number, 'a'); };
  for (int round = 0; round < 500; ++round) {
    KeySet set;
    std::string held(12, '-');  // The last stands for all higher keys.
    for (int count = 0; count < 4; ++count) {
      const size_t start = random() % 11;
      const size_t size = std::min<size_t>(1 + random() % 3, 12 - start);
      set.Add({key(start), key((start + size) % 12)});
      held.replace(start, size, size, '+');
    }
    for (size_t start = 0; start < 12; ++start) {
      ASSERT_EQ(set.Contains(key(start)), held[start] == '+');
      ASSERT_EQ(set.CoversPrefix(key(start)), held.find('-', start) == held.npos);
      for (size_t end = start + 1; end <= 12; ++end) {
        ASSERT_EQ(set.Covers(key(start), key(end % 12)), held.find('-', start) >= end);
      }
    }
  }
}

TEST(Users, KeysCountOnlyForTheCommandsThatAreAllowed) {
  const User user = Parsed("on >one >t~wo ~a:* %R~b %W~c\\** +@all");
  EXPECT_TRUE(user.HasPassword("one") && user.HasPassword("t~wo") && !user.HasPassword(""));
  EXPECT_TRUE(user.readable.Covers("a:", "a;") && user.writable.CoversPrefix("a:"));
  EXPECT_TRUE(user.readable.Contains("b") && !user.readable.Contains("bb"));
  EXPECT_TRUE(user.writable.Contains("c*d") && !user.writable.Contains("cd"));
  EXPECT_FALSE(user.writable.Contains("b") || user.readable.Contains("c*d"));
  EXPECT_TRUE(Parsed("on allkeys").readable.empty());
  EXPECT_TRUE(Parsed("on allkeys +@all -@write").writable.empty());
  EXPECT_TRUE(Parsed("on allkeys +@read").readable.Covers("", ""));
  EXPECT_TRUE(Parsed("allkeys +@all").readable.empty());
  EXPECT_FALSE(Parsed("on >one off").HasPassword("one"));
}

TEST(Users, RangeDeletesComeWithWritingUntilTheyAreTakenAway) {
  for (const std::string rule : {"-delrange", "-@DANGEROUS"}) {
    EXPECT_FALSE(Parsed("on +@all " + rule + " +@read").erases_ranges);
    EXPECT_TRUE(Parsed("on " + rule + " +@write").erases_ranges);
  }
  EXPECT_TRUE(Parsed("on guarded +@all").guarded);
}

TEST(Users, NoRuleIsIgnoredOrQuoted) {
  for (const char* line :
       {"user u on hunter2", "user u -del", "user u nopass", "user u ~a*b", "user u ~a?",
        "user u %X~a", "user u #hunter2", "user u >", "user", "user u (~a +@read)",
        "user default on", "user >hunter2", "user first"}) {
    const std::string error =
        ParseUsers(std::string("# A note\nuser first\n") + line).status().ToString();
    EXPECT_THAT(error, testing::AllOf(HasSubstr("line 3"), testing::Not(HasSubstr("hunter"))))
        << line;
  }
}

TEST(Users, ProveTheirOwnPasswordsAndReachOnlyOwners) {
  const Credentials node{.secret = "s", .password = "p", .users = std::make_shared<Users>()};
  const std::string longest(64, 'u');
  ASSERT_TRUE(node.users->Replace("user u on >q\nuser v off >q\nuser " + longest + " on >q").ok());
  EXPECT_EQ(Meet({.password = "q", .user = "u"}, node, Service::kOwner), "untrusted");
  EXPECT_EQ(Meet({.password = "q", .user = longest}, node, Service::kOwner), "untrusted");
  EXPECT_EQ(Meet({.password = "p", .user = "default"}, node, Service::kOwner), "untrusted");
  for (const Credentials& wrong : {Credentials{.password = "p", .user = "u"},
                                   {.secret = "s", .user = "u"},
                                   {.password = "q", .user = "v"},
                                   {.password = "q", .user = longest + "x"}}) {
    EXPECT_THAT(Meet(wrong, node, Service::kOwner), Refused("wrong user or password"));
  }
  EXPECT_THAT(Meet({.password = "q", .user = "u"}, node, Service::kVerbs), Refused("secret"));
  EXPECT_THAT(Meet({.password = "q", .user = "u"}, {}, Service::kOwner), Refused("wrong user"));
}

}  // namespace
}  // namespace weir::io
