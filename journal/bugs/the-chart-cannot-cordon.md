# The Helm chart could not cordon a node

**How it showed.** The shipped hook needs a shell and `kubectl`, which the image lacks, and the chart's account had no rights.

**Found by** an independent review of the known bugs.

**Cause.** The hook and the chart were never tried together.

**Fix.** `service.cordon=true` gives the pods an account that may patch nodes, and starts them with `--cordon`, which makes that one request itself. We weighed a second image with a shell and `kubectl`. It would have to follow each cluster's release, and no test here could run it.

**Test.** `TestAPodCordonsANamedHostWithoutAShell`, against a stand-in for the API, and `make check-chart`. We had no cluster to try.

**Cost.** One flag. It is off by default, since that right covers every node.
