# killed-guard-restarts-for-ever

Status: open

Found by a model. `sh("kill -9 $PPID; sleep 1") | stdout()` starts over 200 times in 5 s, with 0.2.0 too. From the code, a dead
guard gives `Lost`, and `count_kill` counts only `Killed`. No fix has been tried, and it has no test.
