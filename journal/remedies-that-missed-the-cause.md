# Two remedies missed the cause

**Found by** testers of the fixes to accounts and to the operator's tools.

| how it showed | cause | change |
|---|---|---|
| The fifth relay from copies of one invitation was cut off, and told to check its disk and links. | A serial admits four keys, so it was a stranger. It cannot know that its neighbours think so. | The remedy names `--index`, and so do the steps of the upgrade. |
| At the upgrade from 0.1.0, four stores waited for a fifth "which cannot be reached". It was linked, on a full file system. | That release leaves no note of a clean stop, so a group waits for all its stores as after a power cut, and the fifth could not save its life. | The cause names the disk too, and the steps ask for room first. |

Both are texts, and have no test of their own. The refusal stays. The wait was [mended later](sick-disks.md#after-a-power-cut-four-waited-for-a-fifth-that-could-not-write).
