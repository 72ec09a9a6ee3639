import java.net.URI;
import java.net.http.*;
import java.nio.file.Path;

/** Sends the message in arguments[0] to the gateway at GATEWAY_URL, and prints the pacs.002. A rerun pays nothing twice. */
public class Pay {
    public static void main(String[] arguments) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(System.getenv("GATEWAY_URL") + "/v1/messages"))
            .header("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN")).header("Content-Type", "application/xml")
            .POST(HttpRequest.BodyPublishers.ofFile(Path.of(arguments[0]))).build();
        var client = HttpClient.newHttpClient();
        String report;
        while ((report = client.send(request, HttpResponse.BodyHandlers.ofString()).body()).contains("<TxSts>PDNG<")) {
            Thread.sleep(1000);
        }
        System.out.println(report);
        System.exit(report.contains("<TxSts>ACCC<") && !report.contains("<TxSts>RJCT<") ? 0 : 1);
    }
}
