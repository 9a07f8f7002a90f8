# restore-fails-follower

Status: fixed
Part: 3
Summary: `submit --wait` exits with 1, saying that somebody has resumed the run, if a restore takes the run's success back just after it has seen that.

- **Found by** `checks/replicas --seed 18754`, with a restore that lost one second.
- **Cause.** The client asks for the run once more after both of its files have ended, and gave up if that was running again.
- **Fix.** It goes on following, as it always did if that happened a moment earlier.
- **Test.** `a_follower_goes_on_if_the_ending_is_taken_back_before_its_last_look`.
