# The changelog's recipe for old runs was refused for some rules

**How it showed.** Making a list of an old run's learnt synapses failed if their rule had `allow_autapses=False` or `allow_multapses=False`.

**Found by.** An independent trial of the upgrade, as a user.

**Cause.** The recipe replaced the rule and kept the ban, which a list cannot have.

**Fix.** It lifts both bans first. The list still has only the synapses that the rule made.

**Test.** `test_the_changelog_s_recipe_takes_a_rule_with_a_ban`.

**Cost.** None.
