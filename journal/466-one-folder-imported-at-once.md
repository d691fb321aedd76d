# 466. Agents that import one folder of logs at once count several times

Found by a model that read the fixes and tried to break them, at 66d836f. Five agents that ran `import crashes/*.log` together got a count of 2 or 3 in most rounds, and 1 when they took turns. Each file is a run of its own, and different agents come first with different files. The cause is that of 331.

**It is open.** Its case is in `test/open`. No fix has been tried.
