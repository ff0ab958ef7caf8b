"""The share of groups that refuse, for each size of group and of write quorum. See ../churn.md."""

from math import comb

DOWN = 0.1


def refusing(group: int, copies: int, restarted: float) -> tuple[float, float]:
    """Of writes and of reads, if keepers are down or have just restarted independently."""
    read_quorum = group - copies + 1
    writes = reads = 0.0
    for down in range(group + 1):
        for back in range(group - down + 1):
            steady = group - down - back
            ways = comb(group, down) * comb(group - down, back)
            chance = ways * DOWN**down * restarted**back * (1 - DOWN - restarted) ** steady
            # A restarted keeper catches up from a read quorum of the others, or from all of them.
            ready = group - down if steady >= read_quorum or down == 0 else steady
            writes += chance * (ready < copies)
            reads += chance * (ready < read_quorum)
    return writes, reads


if __name__ == "__main__":
    print("group copies | a tenth down: writes, reads | and a tenth just back: writes, reads")
    for group, copies in [(5, 3), (6, 3), (7, 3), (9, 3), (7, 4), (9, 5), (13, 7)]:
        shares = [*refusing(group, copies, 0.0), *refusing(group, copies, DOWN)]
        print(group, copies, *(f"{share:8.3%}" for share in shares))
