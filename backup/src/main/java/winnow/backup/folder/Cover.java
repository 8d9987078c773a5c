package winnow.backup.folder;

import java.util.List;
import winnow.model.Position;

/**
 * Comes first in each file, and can be read without the rest.
 *
 * @param name its path in the backup, which no other backup's file of objects has
 * @param storedBytes of the pieces, as they follow it
 * @param checksum the CRC-32C of those bytes
 * @param plainBytes of the pieces, before they were compressed
 * @param next in a part of a scan, the id at which the next begins, or -1
 * @param seen in a scan, where the stores stood when they gave this part and all before it
 */
public record Cover(
    String name,
    int storedBytes,
    int checksum,
    long plainBytes,
    Summary summary,
    long next,
    List<Position> seen) {}
